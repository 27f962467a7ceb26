token_key: fsk1.EtAMUzLf_Cp4UyCHIB0pYM-H5H-O19TQt_KLzJkVlQA
config: '{"auth":{"mode":"none"},"listen":"127.0.0.1:8080","sources":[{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"opaque","sortable":true,"type":"native","url":"http://source-0.invalid:80"},{"cursor_type":"offset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_page_size":1000,"name":"offset","sortable":true,"type":"native","url":"http://source-1.invalid:80"},{"cursor_type":"keyset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"keyset","sortable":true,"type":"native","url":"http://source-2.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"inexact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"inexact","ordered_by":"-time","sortable":true,"type":"native","url":"http://source-3.invalid:80"}],"token_key_file":"token.keys"}'
gateway_config: '{"auth":{"mode":"none"},"listen":"127.0.0.1:8080","sources":[{"fields":{"custodian":{"type":"keyword"},"mailbox":{"type":"keyword"},"subject":{"type":"text"},"text":{"type":"text"},"time":{"type":"time"},"to":{"type":"keyword"}},"keyed":true,"max_connections":3,"max_cursor_bytes":63,"max_row_bytes":1048576,"name":"inexact","sortable":true,"type":"gateway","url":"http://gateway.invalid/inexact","warm_connections":0},{"fields":{"amount":{"type":"number"},"custodian":{"type":"keyword"},"format":{"type":"keyword"},"text":{"type":"text"},"time":{"type":"time"},"title":{"type":"text"}},"keyed":true,"max_connections":3,"max_cursor_bytes":34,"max_row_bytes":1048576,"name":"keyset","sortable":true,"type":"gateway","url":"http://gateway.invalid/keyset","warm_connections":0},{"fields":{"amount":{"type":"number"},"custodian":{"type":"keyword"},"status":{"type":"keyword"},"text":{"type":"text"},"time":{"type":"time"},"title":{"type":"text"}},"keyed":true,"max_connections":3,"max_cursor_bytes":34,"max_row_bytes":1048576,"name":"offset","sortable":true,"type":"gateway","url":"http://gateway.invalid/offset","warm_connections":0},{"fields":{"custodian":{"type":"keyword"},"mailbox":{"type":"keyword"},"subject":{"type":"text"},"text":{"type":"text"},"time":{"type":"time"},"to":{"type":"keyword"}},"keyed":true,"max_connections":3,"max_cursor_bytes":34,"max_row_bytes":1048576,"name":"opaque","sortable":true,"type":"gateway","url":"http://gateway.invalid/opaque","warm_connections":0}],"token_key_file":"token.keys"}'
walks:
    - query: zebra
      order: interleave
      rows: 70WB749nTTZGSYOR-a-XG5cXzDD7eILLZbL_ogc8A50tYWNH3CnmLlJiYhwz0DY1bYzKgM1AT6d98Fe2l3MAQnwln9pi0zHXQBrCV0y7YLbhO1oMKHDPYVgee7XeQOEcBOT4kGZJyXwCc9PMzoKXtcTnGT9aMQLp2KQAdBp7lsYvlUuspM7jIBHYpvemTGbRryfO-N
      tokens:
        - kind: next
          row_index: 4
          token: Avt3O47215DlgIG8rzkq69KjVQjO6aGUdfaGLxnmtF9LX7Lz4qq3ATCdQQUm9CqD6s5Wc70gjUsAtQpgpbjJg-XPaOg064TiIRpPCIchiU8W8JMhnYvs7if3PT-WFqQskkzUQJxQ97ry0QB7mqEEhegRLhAVsOl5RgB_ET6zLfO4_lY58cdJ1_JcHZ-10YEkoV_Efuw8bu11RWY4yhN_sYIFuMLv8ed2P0ENXw243d0_CvMB7TePvC3dfbywFjPeea3v4NYZgOHBmTiYl1p67-HFegdV94k3ImFardIiqxuU_uSr6N2IsI-alcsPp89M_JAXYp5eAALOmfgGtgfRNvcquA
        - kind: bookmark
          row_index: 39
          token: Avt3HASpV3BPTGW4GG5X9Pk_YGF3dkxqyCaOC5HxIKVkh9GhwqESu8CHeUraWPbWE-sPch29dhSvRX4lxNXAkStUpOuk-lB4W5SUfT90viVfbKSYEICAZqS8vDbEkhUmDCnW6J3Ub1l9GI7FWfhRi5fZMjREcA0TTJV4JWZH_bPBsDR1Yofec1TmrauP9nDXGJD0W4q18Ww0DaIl2fX5Ih9sQOIhF1X-_SSJkdULH-tQhkoTr7QM-NaEHabgZOs507wtKet-gkRSuU7TqSUPFHgKjZxZQ2lnBVL5EAVYp5waWyIr7-dWQFLc0avzMF99eBT1qkLGuGcqFf-KTKuojjClyzy1B-1lkkI
        - kind: next
          row_index: 82
          token: Avt3wgL-vdnUsXINybpJwtxBaDkKOcLrRq5nVs_mZRIiSqlLXlLk_OYG0IoDaj2OsjSoVaWJiwd4VdEan5REcK_C7KQbQkahkdxY_GTljd0VrUslPs7tTmsJRMbtVhpNMc9OefFXnCcvDCYglBD9Qig5CGHvf1CBMcqAkEj-_yhMPqhC-nODGpquprROOpWEr8cUP2Mu0L4aRAm1v4j7p7vQ9tIT2xbKAlt_gm1LzwimUYGkVPPwU3ES5TnktnjjDXh_mLTAiCmdWe6aYUX7pTdWX8MJRb_l53XPXJrlHeqgBZ2k4YxpfbA
    - query: otter heron custodian:bob
      order: interleave
      rows: R524T9bmgunJi031QvMz5X1r42YfsFsBGbq_OuDK8jk-zWlNXzKKFCJLdX45GFDF4DuD5118R--7K4gPbRU6PDYXqqzy0nYJdMhV3_x3DbYRIBd86gONfDUkwck1xH2brGKkkK4b8Bqagn9ltEurz7Ay42WM9loWgQ_Tx1G-FfNXomJZaHBqEtcfNAW9fUuT_sNXfsXMlOh9AZ_62t
      tokens:
        - kind: next
          row_index: 4
          token: Avt3BT9L2SnGsTD6nmKMfA0ej0MyQ1BqorIOAelWF3RVUnyFgXhfPeahcyyl41WJB2uKYRsuvuI5_coBF6EPObVrr8UTolgePUPsw6my2txd1ZU4ZE6uZuGM9G1PQi1U4antjvlhlfZaqWEhbV4ahSPjOaQslqqQPRQZ8Rl-JMjLHM3zOpsf7W9wlzzkwQlVwXV29ur3lA8T-CPjA5FZ8MCCpG-f9cZHhtAT08B-0jW4A9kNBv-rNY8AZKaCO96rhj4PpzI-UdafukIIlReMqYPprx-xOj0EaWU-cuHxmDuJt7e8rqjwuMAZNahM_Zw65FqT9koeFB5wAhFthyIDbe5W7q6OHKs7Fk8alyRnS0YhvQrewaOmIQ
        - kind: bookmark
          row_index: 42
          token: Avt3OohYlQeYuhyB2qmB7V7N1F9hvtDQLzum1oxc0PinGslMzWlrflTGpVlfLKrm4h5jYiFNpqeeTJDH-hLtfJnDaw0V-MxhXpCl0LntKgjtqubp7Bu7tV6NAl2LKjfmJP4f_hlYc4FMqgBPqQWrv84NjlHS2LlWZVHCfD2hO8iwnQKaQu8VYmbdZzeEmk4_VtFpqFAaPOzjtud3HOn6vUiaasCiPEmZn7Eyca7T_8ci-C7zqfAoHcCjkA3sXK873e7Q_tfX1eUwJVnd7Fux02KpuBZAHubvYGMRSOnUgAPrtK3COzz5wPoTODLbtrqjjivYLmX3NHiJSnsqlpNxaveGMYnZdG5uQZh6sBy7u5d9rmVXwaIUgX83mzP3
        - kind: next
          row_index: 87
          token: Avt3YiDf2NaYs2HNhX7KAn1xw6dx0FjgLDWHL5MeuVrV5azkeVLOXGwZKFO0fBlxxOI_O3-eINFBlQe5V2_e8OkIhybuTg9VS7GZJCZ2_bJ_EOYqJpAMcRvou8o0fXOzZsDeOOmXoHdu7-TCP-odVF-eVJwCw_bP1FWre47gNgvix1n-oCaLrspN0dF6esGnQbIbRoqBzf2xh_5mM1kavvr45YGdOdk0W3LRiVnjoy-CYBEjO7_kHOvLZURcPM22VDtb-daBcSEO2L-I22Y056boVfcCwljsZ2r-c9Q2BgdTtc2l8IJyAkgRfJu4J1xTOiNJJs7Y5kyh4XwTadnK
    - query: otter heron custodian:bob
      order: interleave
      sources: [opaque]
      rows: bmqqzy0nYJdMhV3_x3DbYRIBd86gONBqEtcfNAW9fUuT_sNXfs_62t
      tokens:
        - kind: next
          row_index: 4
          token: Avt3v2D8WCY1_xvApxiEsIz-2p4HjjAEi2LBY-b_xOFdu9Qmhrbknv15BY5JAp2sVs0VvefsQL3ZRn8k6CCWRWD1rBpCaTK3TTvycPhw2akaU4-9mDRPJm9VyAlbjEVLXpRMFwyqAcEtMVeBMp4-K6YZvh8Gs18VaIBZ9yzcIrg9axTlxs8
        - kind: bookmark
          row_index: 10
          token: Avt3G8FjmJqWPynkY2reFfWaq-vWTjmKiuyGeXjujEoQc3QEncHt7OcXz6QWMBF7URwJzn1yyOI9U28Yn7UIdAAHzR0YXW7UonJge4oiHzdrnYGQRbqAvmDPZELKtzfu5iaygVUFuHicqR6D71KK8xP9KLtyl3DsqHX1M3Kmyk-OwzvGa9uf
        - kind: next
          row_index: 22
          token: Avt3A7b8eQz4uznXpdoRhbW5XjnAMy3TZJ4O9rV3sE6k6zsqfRGyv9PtGq06zUy2bw11JCNfTHY7gHvJ4cE622UZNB-oHd5oEvs0sbrxsBJMlNC_adpEuUgN80fa2exfWA45LK3qnR-lr1zevpjpFvQvEtdzw4RHrXXS6eMHIjhQuaq8Vs0jYQ
    - query: otter heron custodian:bob
      order: interleave
      sources: [offset]
      rows: T9DF4DuD5118R--7K4gPbRU6PDYX_Tx1G-FfNXomJZaH
      tokens:
        - kind: next
          row_index: 4
          token: Avt3pfsZFHlY-6sObevFhnUL294WiEzS1PxVm3NmC0QsvDr8LT-w_xHLBjytoFT9v8hfd4ydhn8oyytRXXtZOyB-8qpDOn1RVO0KB0MWCoAvS5GZPsH7ekWr7sBYrJMbec_jal_c9LPeyQtieVD_1Czc6XzOD_-OCzyT8j4Y9Nnss6yvSlwJRD0
        - kind: bookmark
          row_index: 8
          token: Avt3CDbymwRp87AhaJVRhZGZPMe67dLaRv-Y5CrAW7Rm02nTH7BnwGNxuLSXGAcvndB9w08mWJOYY2VQHlSXLX7Owsq0bfTpoI2Y-_pFmROqei5IhkGZHYNqt-3bZNdJGKW6ajZ7eX-sbWkzaz4moiU-0QViiaI3IXvw4eQjOb_9zQD2qtI
        - kind: next
          row_index: 18
          token: Avt3yELRcI4uGXyYJTuApPXtwnZuIxY43YYTXTHU7fgiedYJgesZWmLqwVyOqvmOSiBVINbe_dgwr2OZ2EUMcazFOOf-4JkL9svteRmG9xStJCOBTl2yyD8JJC8YhHxOg29JN7113EdbdjFbWfYlB495L08MznZoQ7-iYPzBH73elF_U7Rqr
    - query: otter heron custodian:bob
      order: interleave
      sources: [keyset]
      rows: 24OuDK8jk-zWlNXzKKFCJLdX45GF8Bqagn9ltEurz7Ay42WM9loWgQ
      tokens:
        - kind: next
          row_index: 4
          token: Avt36hP_RPvhFnPfdQDPvB3hHxMzYgkYg3v1Hbyg-CxCbzsZTinlX4_mBi4hefrFqbc08D3qHOo1Y84HK2svniR0lBozN3C8diNwsOxJOGR-XfPqCeszkfUrTthC4J169A1q1y3AlDFcPG5QXGwtA43xzcL17qSQaAulnjNnIDv9v8T8Og
        - kind: bookmark
          row_index: 10
          token: Avt3uYsfsBQ7wU2ExWsN0ZgTuJoEWSVzB8a20TcGpSteqHe2DBFvBWW5i2lYRuhp65Vt_igZIQivTnboLKcl9vjTIDCQaBDeb0f56oICI5tI2ruV34ypCVzMLQEknlgZmaSoBK69gD8ql-Y-7C-g5MJEjw6ko7kDILpEsJuIXHRzMvrBgMU
        - kind: next
          row_index: 22
          token: Avt3Cacrl-dz88T447D2heRc_fK6qJw509Ve-FgQqEcDJMuH7FHWSDtZvDLVQGOw5j-jVdcc2mj19xpdeL7x7QwaNHF8rO28MyAzaRznXZ_0c-0d311UyObLDv8xZwSSo052m4PrApgturKYE84wiX39P-XsSHB3heUGJw4qVKiDEGpiWtPY
    - query: otter heron custodian:bob
      order: interleave
      sources: [inexact]
      rows: R5gunJi031QvMz5X1r42YfsFsBGbq_fDUkwck1xH2brGKkkK4bXMlOh9AZ
      tokens:
        - kind: next
          row_index: 4
          token: Avt3PX5U-iJs1re6KoX-NRQIfiFbbI03YtakxTDCaQVV251vEXgL9OunnkY7hTLOCOL0M5JaVOB4LhjwbJ7slM4qNlMaNZ2zzlh8_Oi8KbG-IQylHBo5magJW42ZKio3MZVlCR_3W6d5vXhr4XsShPSEzCvn_SIUJS2NuL2OwiSsbunARY-Z
        - kind: bookmark
          row_index: 11
          token: Avt3LNrWPLDGw7CjP2ciuG6s7ekQnTyy0coU397nO6FanEYN40Eg5ci2xvx0DGMKqzzzMiRk6kPmAl3hb1gBWHYK6h6MhP4Pl8QvPBUZQ7K4GtGuz7FB96k_ZKhOboolAAWRwKmKTTJ1DpJubazNr071uL2EiogDQGx0MzVH2Fflk1CxQ5hRIA
        - kind: next
          row_index: 24
          token: Avt3mf937qfVWxha-r-XoKlVh5FT93LqnTG75uxKcYkpi1o67fR4uzzuMA_XiqERRLsTc-6jRsxvxOTpFh3DpwO43jQHcMnofugUf5rkAxoYEZWEZXSxpcwdfcdeb3oiR2DniYta-v8P0bqjr7zjX3-J-Cn-YV_ECkds-m1qeC7IvB7Zh1y3VLA
