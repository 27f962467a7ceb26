token_key: fsk1.eaPc0kUtoD1sE7vQC6JfLgxGdFY8i0sxNsULlK3h2pE
config: '{"auth":{"mode":"none"},"listen":"127.0.0.1:8080","sources":[{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"opaque","sortable":true,"type":"native","url":"http://source-0.invalid:80"},{"cursor_type":"offset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_page_size":1000,"name":"offset","sortable":true,"type":"native","url":"http://source-1.invalid:80"},{"cursor_type":"keyset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"keyset","sortable":true,"type":"native","url":"http://source-2.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"inexact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"inexact","ordered_by":"-time","sortable":true,"type":"native","url":"http://source-3.invalid:80"}],"token_key_file":"token.keys"}'
walks:
    - query: zebra
      order: interleave
      rows: 70WB749nTTZGSYORzDD7eI0tYWNHwz0DLLZb3CnmLlY1bYzKgM-a-XG5L_ogc81AT6d9cX8FA5JiYhYLBOT4pibhO1oMKHDPkGZJyXwCc9e20zHXYVgee7XeQOPMzol3MAQBrCV0Ecp7KXQny7lsYvwln9tcMQLp2KlUpvTnQAuspM7jemTGbRGT9adBIBryfOHY-N
      tokens:
        - kind: next
          row_index: 4
          token: A6d6oNUwuxw2oaDPevdX7-LOl-Maj84rBVsvInODXUKEUY7F-UmxMhTKF51AOAtE_PLeocN515Nu3aqrfXabBmdPB19eGFgsPhSFKItO60k6NK7GaiMIn5z2I6w3_OlZq0-LQqacAU5bBUP5LZ5YDDrutoHs1A_s1pUmW6ULQDcPJKAwIu9EHiH0V9Q4LBYeWuYbX9K9dGkotMdIJiYrR6DIsAP6qOowvIMUYwCfhtgqA-d9XJevFQmR5pMu1QI3EBJb5YB1mZqozmXZIa7I
        - kind: bookmark
          row_index: 39
          token: A6d6kz68F_qjZCnWupgk9P7A14dP3KO8Uzcaq8UoiLEkqF-qOAi2QMh8CZRNRpH9lyStWUxmptCl_tukNpcG-KhV9t7u_6wkU_xs1tPMGrNvjUJAk-zKb6tnWrRltZKFavcMkeqY8Dm20NlAnT2asrSEzkbxfxW_EgB1GyvEH6IfB-61Yy_TuZbN9v2QfbajlPZsHW_86NbjvyLwO-i9OWoHm2HJIUmZJqiAFl47AqR3Xi3MszcQ6NyqhdzJkRjhQND5PP7v1WYVHjs1CE3OuHIVO9uCHFym4p0qtQU4gR9a7X_2idTUiwV_AeAtnYTGacCpA6F_XuLyHXM7NzeB7H_Sxtr9WHjMVDOj6-Mzh14Vch-yRqc92QdGpnVdGR5UPqgaXE1inUSRKLwSpr3aM0BqjhwsOc83MBX6CjVmKQ
        - kind: next
          row_index: 82
          token: A6d6cZvsjjY4J0vGXmzTm_fg_LRUIF3wBqBQtCgcVV6McKZ81S-kgriCBPqnpV6IDeTI2Zq7x76G4AqaMAK37_olcJ2jnhloX1b5cajWi50XDI-qqxOv9d1thUI0q9KUGDKNDEgA5-LUYUx5cOcyTlFjAJkhO6ytiEiWDulXLgGEeE-45RXjiZTlxxk19AfGGl_YeKkihDgnfAetuXTXNtjssL5q3XA2UtiT6Ofl52KL3lNH3FX1HBkZSHzkavqjreB9IrSWG4b3tFo63p3HXhB4_HKF
    - query: otter heron custodian:bob
      order: interleave
      rows: R524T9bmgunJi031QvMz5X1r42YfsFsBOuDK8jk-zWlNDF4DuD5118R--7K4gPbRU6PDYX_Tx1G-FfNXqqzy0nYJdMhV3_x3DbYRIBd86gONBqEtcfNAW9fUGbq_fDUkwck1xH2brGKkkKXzKKFCJLdX45GF8Bqagn9ltEurz7Ay42WM9loWomJZaHuT4bXMlOh9AZgQ_sNXfs_62t
      tokens:
        - kind: next
          row_index: 4
          token: A6d64EgwUxScLo61X8AOpl6zi9LsGJ9C21tgyq6S62Anuq4qoxpSYAZC34IDsH5a3I7GbMH4ocDd_v-pmAAicqIIlDb1Z9d2z0ATU460eTdxHaKR-nc31XvwOWTLkWY4NmJWCgS46n_mmB70BhM5KxBVKuYY8hdUP9FbBQTYxFr6-KAieibDc-4m0b_zWq6uRktypy0YTjL5dYnAzBxhNF4uKa2Mx3Ea4g7kQISW9YC1KAmh5pvEUSsVw77gcrgTy0RrjCTLw_NYDbiVvL5L-oMhCp95HY0A_Cx4oGLMHEb7-g
        - kind: bookmark
          row_index: 42
          token: A6d6CVrLkmsMaQHjvz47Dmsw5pc3LMOuym9V0RJ0zg9XVdSod2YeQ88hLp5u1Rytu-lp-KC49N_V7S56MQ4ZAHB2Sh85xp5V8eXP-nlk8_fscUANDd__f9CkRJ5QUt5HPQynjADn0uILwyJ1UAT6TKXWdJHuXgsFpfOOaCOZke6B7ETJbaQOsqtDVdkOMBXRqY1s1Quw4-32JQNCam4T3LhdkJGUmYcbGTxr9DMUDTOcTjnixV8l23YT_X0nCMUPc8otyYkFHZkpBDWqVY-MocfdbgF1K-k2ptxjFn_UrH0WirjbrlTKLNrNjAGlC71hHbWdQp0WesLP9dMjiTS6nd7U9ZanSYVVLkZWDrXsMNvxCmRh7a--GWO-DBh4k4CZ03AxUeYYVA
        - kind: next
          row_index: 87
          token: A6d6ckWyW8flFBcSuE0zdhkTNrb-u4w75mKvcvz1LvopvQyATRhHOyIZF1OusuYhF8remxSTrEJHWV4ZcnQWUrNCOmkZW7_z3ocHN21g6L6txp_fFIXnWxA7LIq0FqL_ycOGXPO9TbjILHxwrIctoeY0uWZpWUoKRm0E7gzEPFFw_fTi6yCvp5pDBu0Hj5_G5uWQOq-8gD9Z8pVMJVk3Ll1TobNifdld-uE7NjgNvNXZQRm8eEqAs5RNXmfFa09mxb4gvTEfCW7a7OuhXcz5vwbIqcE0V9Mpc-vMRIqA-kab_0ndEjQfapk
    - query: otter heron custodian:bob
      order: interleave
      sources: [opaque]
      rows: bmqqzy0nYJdMhV3_x3DbYRIBd86gONBqEtcfNAW9fUuT_sNXfs_62t
      tokens:
        - kind: next
          row_index: 4
          token: A6d64zn9ewkaxWPOA7ZqSRSCg-GTJ2Li35n1MvEFNE0olX15hGnjoJjHlQrzEL2maX-0h3klq2RA1YUaO-88PJnQu-lH1YRtvqckwC621_aqFqmZ3jQ7QPbBlXzPf6S7z2Ke0UELZA1wIv55DC7LfLH97v9j-eU
        - kind: bookmark
          row_index: 10
          token: A6d6kNtshWU6VRCg17J2yBvBc4JFF0mAyvmCYq0UCvhb-rD4KzQRafrDj56HH9ZyWiJCMeD9J5JD2Bol8nExpHTWFlkXpUEnJv--J7dSUgjsEuqTW7QKNQKuMujv7Udc83iJYt7uK0esQIAgAX9o4VQ1CRaAImLTFgQPY2kBkTnq9zhnxBoIB7WkzByUKRNS7OXbk1i2-vuY4UrlVitTjXmbLPrZSo6TNFnBelZX5RdBJTBn
        - kind: next
          row_index: 22
          token: A6d6g_kgl-ThZTgC6-Vd9EiRBtWj6NZ-wyn63msHbQwR93kdQ0azXq0WSva8yT3PlZ-_PE6jaRwWIH-2ea_476sU0T80wWLcsQ12l4ZBG2YJjdiH6BYPsa5dj2eXk9ygYT9dtv7g0QUSsx_5glzb-aBbs162Szg
    - query: otter heron custodian:bob
      order: interleave
      sources: [offset]
      rows: T9DF4DuD5118R--7K4gPbRU6PDYX_Tx1G-FfNXomJZaH
      tokens:
        - kind: next
          row_index: 4
          token: A6d6aBAaVmK_KMPeHeqprKwR8jp4F2qc5Hi8GZ7QwmlXPU6AX-cKoLu6gjeVKz5Ox8LrbpQWZSrJBYZGX497RjYu5_GwIgBTmy1Y0nJGl3nnbRoqGBfVNeJCVgiLV5oaSDIUD3YzjwkdbpEz4zaVBL3BtUsiYwREGMc
        - kind: bookmark
          row_index: 8
          token: A6d6itfY26ukyUHs_yPAkBnUZ-Q8Yzu0IzsTEWKTB-zwvjVculDrWdsQYuHE6PE3ZbqEpzLJijcrTd14H_REjjKbzmis1wnxNooIsAe7Qh1Ggocp6JmbXLxjAW_TKRQhNzh51atFgQ53amCzNe1kgVtHOdYE-NknV2VOHbg8suxUP4tBt3YmGaMVNhW0EJXFX7s7m11KlhEGlPbn_nfzCkr_zltZux4sP8UaZzV2LK-cn7AL3o2vPA
        - kind: next
          row_index: 18
          token: A6d6I5P_19nJC5_t3-IGDYzqMVxFtTafEiewIL-HcgkU1QmB9JylTAvspBUN1euoKTWNq0e6mgO8LX1Xhsx5VFh21SE9TTe4bHaku5n1yw1dYO97rUZriGWhjo0ZgwbtuQq4gSBS1luBbDsmKgnzrPPXpZBvuskz
    - query: otter heron custodian:bob
      order: interleave
      sources: [keyset]
      rows: 24OuDK8jk-zWlNXzKKFCJLdX45GF8Bqagn9ltEurz7Ay42WM9loWgQ
      tokens:
        - kind: next
          row_index: 4
          token: A6d6jvRHwtQBbUL1TQBL1PgX153rsS2GpGqK4D6IiaKVXN4UZ0zeRJ1yY39FHBvw8gz4ZVLZZFWZQbDbJFMpFF6QGV9CWWQuSvegoyx_hwY9RWmdygt_EKHAM_GYDiXPYBvppRFm36B-X_L0dsARyb3PoK1L3Q
        - kind: bookmark
          row_index: 10
          token: A6d62ynCXnlP4RwM97rjTgPqFM4EQ-K8oCVbkcfe_8wdvp2Jx90_RQACql3jUjHTdY-GVdH4l8SUTQDURBkFaE2Eb4uBNNkhrCFs1zWWhqSKGyQqrvLjmUnCtQmXJA_-bRG3E6X1n9GJxR106IDzvcqVkrajPE8ae8GtN488T202SyqTzwqJcPsWc0Ck423mrt3c6SSn5cbJKiPE90w8M2tquNh_-Y0xXmqZC0cbmgLcX32GO_M
        - kind: next
          row_index: 22
          token: A6d6Kymha9ui3VowPyv6Wlqu7hJGyVe0OBRYhdUWF_8Wc5lh-hb6sQV9c1CQuK_Z0m0kSIf8d48BXH5hlm8I_y8hcsDQtHDfDN4WtavSgUSltvv314IcVAHBwIpvmNs7Fylct7JDefmHejXsmQnXELNsyncYInZ8
    - query: otter heron custodian:bob
      order: interleave
      sources: [inexact]
      rows: R5gunJi031QvMz5X1r42YfsFsBGbq_fDUkwck1xH2brGKkkK4bXMlOh9AZ
      tokens:
        - kind: next
          row_index: 4
          token: A6d6dTCOOwPLG0yyNQKw3G_tpXBbE5E7BwI9i9b3VCRhALOacUIVBUDKP9-rrZbUvpWh48Eq7S2ZZDxbUIPU_ZOHpoW98iDjCPqg6FPpylPVMc8YSxUzjgjQjjORihfbhM9obKX8erZ2zubPYL9Xl0x6Mf5MRNfNQZ6pSk4
        - kind: bookmark
          row_index: 11
          token: A6d6aS_3iSK0_14wrWRRH4SqqwUxMGa2xewMEceTWN0_jw4gYIJypUE8Z8ITVu7e_YbpnM0ubO1R1eHYvH6wjC11Ug5Y517xgjx5lWNLOFvCcI_TN31RnGBBEOvGYtH_hJjYy3dzxQnPGmvn8U9lcZWp55EmCNDeBdWF8vsItpIYVgGD77MEF6gXK_rKHG3HTSkEDuJEwzMEnKKjnyhrsr8Kz-TcER7Zzq6xNMwehhnl4MFbND5UU9bG
        - kind: next
          row_index: 24
          token: A6d6Z56v_SM3EU04YuD8UCOSjwxFKgI9Aw_AQ9ze6d2EG4c7s7n7Z8om7mkInyNKDqX603oQxyUnslKU12FOaWu2-xW652xxtulNv2o-jFOWb7_p2szx-NOAE8s28-Di9KEyXp9xbRHizOA20_BsTEy5U07asJRPD8caI0Cj
