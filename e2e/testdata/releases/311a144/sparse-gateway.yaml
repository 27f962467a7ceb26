token_key: fsk1.2U8uyKnnBhuVsFi2DCsymfa_MJ95FQrqeJPBIolzp9A
config: '{"auth":{"mode":"none"},"listen":"127.0.0.1:8080","sources":[{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"opaque","sortable":true,"type":"native","url":"http://source-0.invalid:80"},{"cursor_type":"offset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_page_size":1000,"name":"offset","sortable":true,"type":"native","url":"http://source-1.invalid:80"},{"cursor_type":"keyset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"keyset","sortable":true,"type":"native","url":"http://source-2.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"inexact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"inexact","ordered_by":"-time","sortable":true,"type":"native","url":"http://source-3.invalid:80"}],"token_key_file":"token.keys"}'
gateway_config: '{"auth":{"mode":"none"},"listen":"127.0.0.1:8080","sources":[{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"inexact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"keyed":true,"max_connections":3,"max_cursor_bytes":95,"max_row_bytes":1048576,"name":"inexact","sortable":true,"type":"gateway","upstream":{"ordered_by":"-time","orders_ties_by_id":true,"prefers_ranges":true,"protocol":2,"ranges":{"-time":{"end":true,"start":"inexact"},"time":{"end":true,"start":"inexact"}}},"url":"http://gateway.invalid/inexact","warm_connections":0},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"keyed":true,"max_connections":3,"max_cursor_bytes":69,"max_row_bytes":1048576,"name":"keyset","sortable":true,"type":"gateway","upstream":{"orders_ties_by_id":true,"prefers_ranges":true,"protocol":2,"ranges":{"-time":{"end":true,"start":"exact"},"time":{"end":true,"start":"exact"}}},"url":"http://gateway.invalid/keyset","warm_connections":0},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"keyed":true,"max_connections":3,"max_cursor_bytes":72,"max_row_bytes":1048576,"name":"offset","sortable":true,"type":"gateway","upstream":{"orders_ties_by_id":true,"prefers_ranges":true,"protocol":2,"ranges":{"-time":{"end":true,"start":"exact"},"time":{"end":true,"start":"exact"}}},"url":"http://gateway.invalid/offset","warm_connections":0},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"keyed":true,"max_connections":3,"max_cursor_bytes":95,"max_row_bytes":1048576,"name":"opaque","sortable":true,"type":"gateway","upstream":{"orders_ties_by_id":true,"prefers_ranges":true,"protocol":2,"ranges":{"-time":{"end":true,"start":"exact"},"time":{"end":true,"start":"exact"}}},"url":"http://gateway.invalid/opaque","warm_connections":0}],"token_key_file":"token.keys"}'
walks:
    - query: zebra
      order: interleave
      rows: 70WB749nTTZGSYOR-a-XG5cXzDD7eILLZbL_ogc8A50tYWNH3CnmLlJiYhwz0DY1bYzKgM1AT6d98Fe2l3MAQnwln9pi0zHXQBrCV0y7YLbhO1oMKHDPYVgee7XeQOEcBOT4kGZJyXwCc9PMzoKXtcTnGT9aMQLp2KQAdBp7lsYvlUuspM7jIBHYpvemTGbRryfO-N
      tokens:
        - kind: next
          row_index: 4
          token: A5cfHX1CQWjCzOJCFEEnIP56sG6WmMG4NA4fH4JW7R4MgOt7XiAsv7RMBNPcMWBhXnhWeoVQvRsUCA7QXvvOr4JwiATtWxie2n-y23ljYkfWRMvrm7-ievMtItnQpZR7_Ki3Wx6rubjP1kcTcvCfHNY0aQwv4eyuOlHPMA5aU4qfgUPDDvY3lMxleouzoy81Eq-7zMpWtzhyxHDNX5bSjQdy8qSOc_u4Mok0d5z9NUAe7GzyrS4qgjejC_-Lb9tDKjDnhNTspg
        - kind: bookmark
          row_index: 39
          token: A5cfSUJb_j6CoJQ0fRbKWa0akGH8273LSD_m4j_nMQJq-CQ-Bd1P-Qry3LXX-EUz81X-EKiL0guzDzbk4BpSbYzfEKwHz4ZFcBZB_3w8C2NotHZOOjsP9uKgrOR9paF75sj3gVZmUYMuHc-hTjPyOtV7FbOxKRF5w8iglSygv50DPgiZmQFFNtYoN11xNh-hRZcCvDkkYoxFtszs--1J0356chhgKEom8-CVssw56iSdDZPyifPAjTsII5gUfTxKGsF4ZhaUyfZ_MJga4UuI9UaKc8CohUfi9q9ZQDHQtuikbYehZfS9jQdaqLfmDJZfseiGkX4iEQY34TCbXeAjJ5u-UvnsDofO0J2159X2Vg
        - kind: next
          row_index: 82
          token: A5cfVe4dBU0YlMfxAawO8NTRjzHZ6MVCaZsYlf7qjpvEeYiEG_061PLnlDRbSICdt-bRXStEn8vXVNBg0kdsYpNDf5rQ3Ts4HLUAxLDhno8fm6fT7oV5HI3xwPw9qOijKP-ixC1JPIQW8KvGQY7pi1mKESHjM8a7qqu1-wV1njir0jfSpo0qvLJiDQF82Mh0CxaBE7Ovj5TFofFI1_JseHc9w07q37NP0QxTBC9HRPqKLITfvcJenPSlNw
    - query: otter heron custodian:bob
      order: interleave
      rows: R524T9bmgunJi031QvMz5X1r42YfsFsBGbq_OuDK8jk-zWlNXzKKFCJLdX45GFDF4DuD5118R--7K4gPbRU6PDYXqqzy0nYJdMhV3_x3DbYRIBd86gONfDUkwck1xH2brGKkkK4b8Bqagn9ltEurz7Ay42WM9loWgQ_Tx1G-FfNXomJZaHBqEtcfNAW9fUuT_sNXfsXMlOh9AZ_62t
      tokens:
        - kind: next
          row_index: 4
          token: A5cf3BLfqroGIAO8K0kY9GokUxGKIWnxL3n1rJsU3vA6mLppG2RFE-k3CwSCUD-hJfHHarUFMP58UqtsT3OAzwNJiiAWZl5hlmdvvJUuHYz-_d6Y-4sR-2FhvgdIik7KLkH_hCF13Ti8rZ1FK6LpKpGNeJ_zVzM56l634-xq0g5kqu3h4Fo0pxBxji6nuBnVtU62eBjbx_lYlSwHRdjyaxOqM4eP6PtUrhe8rWJqD6iIuceWByiT2_UDqYJnHK2WkQa6-0JAbFWFqga5HtVpUD5wSM43kHnzXvD2OpO5WB8
        - kind: bookmark
          row_index: 42
          token: A5cfdWQaE-pYun06Vr_PGcUIxpjvccd08LcizcpoUZ2N31q1YtMgab5V9qa1hBygJo5cyDqIBerrlJDIppl4X624pEaMgXyFsBxlfrAVADLAiWUZyx0WxnodWtjPR9JcqBuzWRBFpP7-qNYwHFm7sI1BLxXQHCHO4-kUNYdl_y8hj_-iokClSLvIoOGfU3FdDTzV7NbjRB5X7Tyj_qFp7nc9YVOgbWLG25cg1guHFtQw4IvMIl89_4x9b563wgN8JRIZB4hon10f1HurSL8yEzPH55puYKmoCKlyDHdCobAgZCOHz6jmwBU05MhsNYKRQA_qPwvrbYmBSUETyyUL7vs2QhN0Xd6s5i3aidq_VV1cjzAHRM6aDZLWlfN_QhV-y1CuOvSyiaPZHdczmChN4y_m3nk
        - kind: next
          row_index: 87
          token: A5cf9WQBdCiCu2RnxU9tNQO-X5qWNdivGLc-4UjzVbO8TPcLcXXdfU0S_3SCDxfpol_UKcyXsJfAUMoAlQIr6Iwbkb44k1OuY0cHaSAsDgeZ42ltjsR4q8AFXH3AlTHAzwtA2V6T6Q2FDeCZ7WelSluZvDibn15QY8BX7UT2rnnMTEbo_hf5q_kLOdUXPrEiAWX7QFn_qH8rBIexX-Z53nU-mGTLTpmDN3FVN8D6C0AlehyUIxXd8BiY3lOh1bL-TNNFI46CndPZZm8ttkQbTDDk185I
    - query: otter heron custodian:bob
      order: interleave
      sources: [opaque]
      rows: bmqqzy0nYJdMhV3_x3DbYRIBd86gONBqEtcfNAW9fUuT_sNXfs_62t
      tokens:
        - kind: next
          row_index: 4
          token: A5cfe9PkncplYPupc8EA4TgO_NRHST5RYnCZMhM2QM-WbQkURERUxhYK9IY5Th_PFBe3nqnnzJgMTFQQCkjxSHiNKhRNzbiFwGb2BCFlWsvvgr3aEFYeXoM28lnOIEM-7LaZnG_Unl8BLfgDtqFPY9RDbj8MGKM
        - kind: bookmark
          row_index: 10
          token: A5cfYnNkAnphq4H9GMl9OqX5kZMchfxvYHzp5a33o-N96uMi6yPCmKssu9rb1Vfyv9pkQy-7MEFrnaaxoBT1L3J9d30U6HD5gerDXKe7Y1saw-Bo5gHFRI5i1U3OC8_8c5nvCPldbV5zvKxjygkrrg2XPgNmvQpF7TCf4SiL69r1pFzTpVsYcS2bwFByoMf7ujX2ekIcEz1xVakv75d4V8V_dBJC
        - kind: next
          row_index: 22
          token: A5cfRJ-jKNVVK-re7jbQOAO78nHpZrk_zQ_APhXQZV-KI3ZKAmL_b5XhdPU_PyEJVy5xt0mCHqNfQqg4gpCXTrvWHAlc0Q8QP9dT4JUvmX7unY0nHJPF6cRb9Le4wBxNObBDdU3w-wkOojYk2asz1LeuGI87btaV
    - query: otter heron custodian:bob
      order: interleave
      sources: [offset]
      rows: T9DF4DuD5118R--7K4gPbRU6PDYX_Tx1G-FfNXomJZaH
      tokens:
        - kind: next
          row_index: 4
          token: A5cfIg_IJgcWj9qTcyiHueTEWcDHxEdznCInbLL5eWumbUo0I_bXlfg0iaD1IAti9Pb6I1tryzCVM0AC2xbuLwVnsBKO6z_El_TieOrGzIGhq_533Q5cRhS9i6CY15pfGqPkukgn6i6s8OBo0S5s7Wi-F3JaQA
        - kind: bookmark
          row_index: 8
          token: A5cfa6gYqXj_zdISj9I72WKgOk6NYzto16XSxJ2lMH2n7aBvSr59KAOcqc_JYiVGVtoBQN9IE43wlnTZMKf3v-SEuSbTXO9gsK42ATN6P9Y2ox0ECULoFwg-q9J8aLNeQV7bsD8vBsSih1ABJ0kVZcm6QPAEXE62tRi69A7jruAizAQY6Bf0H0r5FIirs3A7TgHUy-wgFZZEH9cx2PqeaIlv4_AX7g
        - kind: next
          row_index: 18
          token: A5cfN_dR_sewOX9d-Et0HXlLijpHeI9UzisPQpai_dsK0-VihKUAbQZPRxFdWensy9L0u4qIzwmQhzJn6Xo1_5aelo2kn8BU0Cp34l4mWbWk0yUeeLA5tnZo-qY0yWvCk1MHcqD7uLICWt3trgHYd_R9PbiOwiA
    - query: otter heron custodian:bob
      order: interleave
      sources: [keyset]
      rows: 24OuDK8jk-zWlNXzKKFCJLdX45GF8Bqagn9ltEurz7Ay42WM9loWgQ
      tokens:
        - kind: next
          row_index: 4
          token: A5cfOJtacFvAFunO-bqFzyFWBxmAm-l99yR5wxeXLIudZQL_GbjSWf_LniRgJhIB82a0PFohdn2D_qTIDwfRava-bycMY4VC4c3zfOrX8Q0fDDEwjxq4AqNrNlOkgPRo-pLAMgb_W9hx1x2iTMDz1wafqMm2FA
        - kind: bookmark
          row_index: 10
          token: A5cfVHouL578awIKVENR4sjAoamCTWBy0HtL3tCqt3_-wRNbHs3wL5nOoPjY99_hVfZdT0cIX319_P2o8c9OGTzmopN_oPDWv3lZC-lLPILWiAq76c9wMHPZcPZWN_tp6TEw-p6i_n1C-vIxgKAE-Hx0Cv483Q6OqmGkdFOQk80AzIlvNMIcy1xLNiPeoIzNPSf8GzfvrqbjpbrU7fnQGDj8Rl7MIe0
        - kind: next
          row_index: 22
          token: A5cfK6Ipt2_vtZilh2IiMx13kZIcIvgYJjhbEnEOqkon7GpzyQCfekF1l9wCNUGYYxf4NDiR_MR39PxuvMAktDNrTJghnTin6nxyNLCaVrvm9JoTIzqibrTl5ZrchCHkUtPoych6txea59OYsW2vvrf8UwOJDM1d
    - query: otter heron custodian:bob
      order: interleave
      sources: [inexact]
      rows: R5gunJi031QvMz5X1r42YfsFsBGbq_fDUkwck1xH2brGKkkK4bXMlOh9AZ
      tokens:
        - kind: next
          row_index: 4
          token: A5cfFNF-1z1RCIpLdeaeJdFvTIf2SvB-tCcqnrmubA4JVML3I5Vw0agFjC93Qd3McuMC5wLRPpm6oqV9UPxikrwoCCZQ875hw4WKaIgEeic3-VZICI-qh1CJJggq4ywAUWGjqTVNhSkAq4kqMjjTuxao_SRTV2mKm58HiVU
        - kind: bookmark
          row_index: 11
          token: A5cfaKTuSqBeBG5KDPfkl1beWAOBsIYID0e1NsjXD-YWoXHZ-rgE2YgRpX3uXND8asC7oL6nF0SIsLySlQrtPnh6txG6Y3ZwrbfLiF9y_tJM0xAQcS5VYhkcS_PdoNtCHVL2OjiWos9Z_KvzdmVXPebbdZNZqhGPgSbRas9U6yJZAPVrZVyM6ctpa2Sk3rlo0z1MtxPO494JtByKxfQ4neBbZV7miwKUfhXAUBhQJ_XfuYsjTw_6_A
        - kind: next
          row_index: 24
          token: A5cfsRC567OiAkQkxIdCetPETInhRrQQ7QUliChi0RBAU1L3c_5VXRrnZj0-VlZGtSKzrlAGMXJVOqU3KvOSwQdMn5o7UwDz9ImyoLd_WovBW8nvwt50OPgW-dEQtJbGE6tschwsvo4OCMoR1DwHcQjghajeXZ7VF17V_hM6
