token_key: fsk1.t94KpOPomgsfWi8QDxzU4YQY0rlvTRasLwAmJz9CyNc
config: '{"auth":{"mode":"none"},"listen":"127.0.0.1:8080","sources":[{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"opaque","sortable":true,"type":"native","url":"http://source-0.invalid:80"},{"cursor_type":"offset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_page_size":1000,"name":"offset","sortable":true,"type":"native","url":"http://source-1.invalid:80"},{"cursor_type":"keyset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"keyset","sortable":true,"type":"native","url":"http://source-2.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"inexact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"inexact","ordered_by":"-time","sortable":true,"type":"native","url":"http://source-3.invalid:80"}],"token_key_file":"token.keys"}'
gateway_config: '{"auth":{"mode":"none"},"listen":"127.0.0.1:8080","sources":[{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"inexact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"keyed":true,"max_connections":3,"max_cursor_bytes":95,"max_row_bytes":1048576,"name":"inexact","sortable":true,"type":"gateway","upstream":{"ordered_by":"-time","orders_ties_by_id":true,"prefers_ranges":true,"protocol":2,"ranges":{"-time":{"end":true,"start":"inexact"},"time":{"end":true,"start":"inexact"}}},"url":"http://gateway.invalid/inexact","warm_connections":0},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"keyed":true,"max_connections":3,"max_cursor_bytes":69,"max_row_bytes":1048576,"name":"keyset","sortable":true,"type":"gateway","upstream":{"orders_ties_by_id":true,"prefers_ranges":true,"protocol":2,"ranges":{"-time":{"end":true,"start":"exact"},"time":{"end":true,"start":"exact"}}},"url":"http://gateway.invalid/keyset","warm_connections":0},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"keyed":true,"max_connections":3,"max_cursor_bytes":72,"max_row_bytes":1048576,"name":"offset","sortable":true,"type":"gateway","upstream":{"orders_ties_by_id":true,"prefers_ranges":true,"protocol":2,"ranges":{"-time":{"end":true,"start":"exact"},"time":{"end":true,"start":"exact"}}},"url":"http://gateway.invalid/offset","warm_connections":0},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"keyed":true,"max_connections":3,"max_cursor_bytes":95,"max_row_bytes":1048576,"name":"opaque","sortable":true,"type":"gateway","upstream":{"orders_ties_by_id":true,"prefers_ranges":true,"protocol":2,"ranges":{"-time":{"end":true,"start":"exact"},"time":{"end":true,"start":"exact"}}},"url":"http://gateway.invalid/opaque","warm_connections":0}],"token_key_file":"token.keys"}'
walks:
    - query: zebra
      order: interleave
      rows: 70WB749nTTZGSYOR-a-XG5cXzDD7eILLZbL_ogc8A50tYWNH3CnmLlJiYhwz0DY1bYzKgM1AT6d98Fe2l3MAQnwln9pi0zHXQBrCV0y7YLbhO1oMKHDPYVgee7XeQOEcBOT4kGZJyXwCc9PMzoKXtcTnGT9aMQLp2KQAdBp7lsYvlUuspM7jIBHYpvemTGbRryfO-N
      tokens:
        - kind: next
          row_index: 4
          token: BLO0cJcVpgY9VaT9WvZb4rBAorsWsJ91rQjW36bY0VPl9_1bx_asXyG20nClwILhLlvSrb0wyJ7T9s4fSJyE4t-3jqc3dcJdOaLA6GgzBn8UVS_8y2GXYOEt58hZzRx4_7d7DjSQTYtqQhUDYqXo2AGQrpYU-no7RpcVBeljckMjFU4q6qdShKuec1zsxchUh9MvkIzYUZfLRgn4QeAdEp7GfSn6754imVZdjFn3jMOeLRDQq58D947y99Ni6Shrd-iPjwokNkqVz23EC10hzhOW
        - kind: bookmark
          row_index: 39
          token: BLO06-D8zdyLZ_K6FqS3ecl1ACgdFDMlz6NhW27aoSWILiaYMhlJHOsQoP_K6Ifx-8Xpb7CmAVsQXAkhAEvJ655bDfTWgWWUkHfBWYxcLxbnRU-Kz-3yLaH4ESSVuQcDQVWAD0KS4YX5UH9or5preN-2FaxIcfF_V47SFrti7DjTYSrn4A9RRvwcR3QZyy4x-6gnD2XSI3zSaUfDztaQtxff1eLrvzRnUNnhIb7IAGn7l9_bH7noxUMj0VbkFGK3E2VS_anSnsx58Mx1CgXi9vS7kiRZk8U0KjYh70nvtbVAI3SntB-9E-sUM33SDAihtZ9T_JOOz5fcM1OWSjBaB5_1x8CaMlDZ77gXIbhP-_QO9NlXTj7S5s3V
        - kind: next
          row_index: 82
          token: BLO0MkEsYsybWUIUMcICrxTOZdtBGLwRj-SSwHmhU4gdV9-Jc0wiFteRNYJOhx0IadcsGCXIS-Y2MEYc8J9XLht93XVhcQES1pzoreeH0O6R5V0OvyJ-nwWKstHUt_aZOVwp0FFtzqQ4v47U_X5p-CPnUKrQQwfDMSJKr4H6lE90R2PQ_aDsoOEKUrbJyXDzNrXew2xUqSinpehNc35orj2cFPzCtDnNPfaVGESKqaiYdziHOAyjpkJUA0hJeZe6BQGWjQ
    - query: otter heron custodian:bob
      order: interleave
      rows: R524T9bmgunJi031QvMz5X1r42YfsFsBGbq_OuDK8jk-zWlNXzKKFCJLdX45GFDF4DuD5118R--7K4gPbRU6PDYXqqzy0nYJdMhV3_x3DbYRIBd86gONfDUkwck1xH2brGKkkK4b8Bqagn9ltEurz7Ay42WM9loWgQ_Tx1G-FfNXomJZaHBqEtcfNAW9fUuT_sNXfsXMlOh9AZ_62t
      tokens:
        - kind: next
          row_index: 4
          token: BLO0QkUrIb0JHPjdi6jjTQxYOpKbJaHeueDUY-wtLfP4K3wIUjXnzfav4aeKIeagJe2odRdpmyWxcueg5vre6nwEPveB-1ihA5bgiZFov5yEJLyacuYl6xNYuHWXEHRJ856gT_dMYb1-bb2iwvvE-BzKokQrel-W99xD5-us_hgC217cpCMPBq3HKcrAHmMUv5x8XsMi6XwI2qZV0u0LzepQqRLBhinXQDK0NVygvXI2x5ttXYykgGBoyS6nQf2LvL4ChyY6HmUcyiq8GpyIRPlgNsb0LewHHUAsuZtyeZ59BpB98nYqAJiM5A
        - kind: bookmark
          row_index: 42
          token: BLO0iCTikem7vll-NTIzHYmlGumQxCfDSzt9ebRqwrdrKRQaqjRMNqTIw5fh_OeWosHUu5VfQQKpWyIThXdTOGDF8r7rTZuHg3psSIbORmSXUpmIEERj4kFlU3qaKmq5SOW89UAB7mjs2vrS1-4yJOQ2m9oEXZtwIessuFj1pqHx4dgfN-WMLJJ2bx7mU5q-tUw3zKaYhXUaPcOrwKYb4iv59ehZf-xoFz6Xb2ePKGi8AjT1pNMtIJFeqg8hApYEDek6zJ7jOw2Z9b58ypqC97jDPjmVSqzDYjQQAzpq7qpzHvfQckl4moF8wMMdMAvpiNEBf2X4Y7DzUsezRHcPHTReI-pDZ7eGfSh44oq-pc9D301LPrV_bVpt8D30i7gHghZCQ02N2gf3cIEhcXTr7OpsX_QljF08jL2N5d4TpDEs
        - kind: next
          row_index: 87
          token: BLO0gSh_LOpmlzTjNaLx6vZ40H_FqQyjiwYIlsEa0_9OOdc1tdKCzW-xKvfGM2WyvTGbK0mH6LcJXCfDA_GkqjIRy7m6DtV2ZOz7oN8KnQOfcYg_muHGVWZ4wz5NlsOzUPjaS02wVZOXXTG0XZVouvTIYGoqhXywV3pNl686u-JzXR1H-2ntR1vYNAdtT9B9jH6Uxr2qJTGamaKm8oM0HWGh3HoMmKUxSu8lVhEakuoT4BvJflbsEyl75aviCYx45IPfKLnc87F_4eG-q7fjZz70TZZO3AzL7PZ06es
    - query: otter heron custodian:bob
      order: interleave
      sources: [opaque]
      rows: bmqqzy0nYJdMhV3_x3DbYRIBd86gONBqEtcfNAW9fUuT_sNXfs_62t
      tokens:
        - kind: next
          row_index: 4
          token: BLO0O6k11uYGNRC0r3n7r0fB9fAcdc8mmf5by-xDS2JKBt-Lfhy0SxkcBi2iHr3G1lFxyM0tpHdvofaTFowY3odoOaWt3j5bDkuLD3zGL0yxNLwQYz9qZF4jCfrm0SJ7_fSrRLQJsoq7m0ofLkGzywB5dTfbcfPke8w
        - kind: bookmark
          row_index: 10
          token: BLO076BYSSmqUNj_8n-k6AS8J_7g7DYAAI0o2hDkeHcB6y_wzIbPkpy4IZ-iIHgtjzkbal6CL7qnFPBltgR7vXK5k3xEN5NzvhXLcraNPSIyBvx1w18VDRx7h4dcMvwd__cZjYwEYYOtDkcvx7_HCp0zLjym8-OS_dpzZvSyadvxyoaBejUQnh0cYI7YPxDVk27jHGsyA9cGKG7qbpjdz5LLEghLziL4
        - kind: next
          row_index: 22
          token: BLO0BpxQt1ZBhwjPlhCu2PT6T1H1-OnTzgGzmI5iv1uUQTvg0iDK20rHmOC7UIxDFj9Co_7C7US7nRYI5P4CVDSIO6QXOL1KRLrttMRPC7MvqpUleSfNgayzbxIT2sDFjvFHVnYo-EkT_vKywecmj71GA3_pkP2dAv2k-Q
    - query: otter heron custodian:bob
      order: interleave
      sources: [offset]
      rows: T9DF4DuD5118R--7K4gPbRU6PDYX_Tx1G-FfNXomJZaH
      tokens:
        - kind: next
          row_index: 4
          token: BLO0abnZQzt6hdwn3vZR9Pt4VP5JXO5Qpbt16hNf5Xyrk9hIvJe7v75raeiJTSVOnAneEdyYv38_thFArMzQ1n-TomjRGjwleUr6iJL5PapgggE9Yl7lx1B9nVxO7q5btZaVEPKZZStwDBqGVEfMnT5GA71vL43mbA
        - kind: bookmark
          row_index: 8
          token: BLO0KEVVMCUcxv1RkqxxDJMACIoH3JTmldykhW_d3crWb99f1MudWfC8sbgjMGIeATnyv4wlTHQrjPMX64ajK76190BiS7ESKwprc-T26jJOP-Pkrd0IAbxmsaRhcSktOdSfNUwuQ2kFuQypcCq2dfrzySrf4n_gs93jQf-__FZ8yQdy6ALcaXj09OzGKSes2ZybU_0JiX2icay8nYtM7HI6KNwiFDm9p2g
        - kind: next
          row_index: 18
          token: BLO0TdP19oSaYnSSudidztPOrtuYCQkiKqipPbLk9Q4HOYnd3RvjSkTgb4EIBMFW5sNrebXheiZacRSrOEu4Xi7CEkE0vpO7OlDOBEHU-FF15zOuxaRLOGFdL7e22DF2Li0l9ABjwNeRuIJVUpZTz9b6NVugpzn_x_Q
    - query: otter heron custodian:bob
      order: interleave
      sources: [keyset]
      rows: 24OuDK8jk-zWlNXzKKFCJLdX45GF8Bqagn9ltEurz7Ay42WM9loWgQ
      tokens:
        - kind: next
          row_index: 4
          token: BLO07Ui8AM5coBjzb1OofRg8TPWsANyprBtm_TaaU2fpiGfKa20xuEck7zIjcJL_jrjC7ioufUD220t4KIWv_6WIv1RmFvSdDaKEeYHQqMxBUsfbpl6oP4BnY_E6TJcS9tZupGt20OEiollY0J_tZv--wQza4NXhyA
        - kind: bookmark
          row_index: 10
          token: BLO0BG1oiOYQJ_wCzznO0-3lL16SU99j93Xc48YOSCr8rIb_qUDW6MC81zfB7zkpmJ7nOECt4iOWOaykRR688gKefSMhJhhslpTg7gTnrXgrm0towiW4uCsIoRe8TEJMl7jAtbWdEHjm94TEVtajCnE93jyP9lpV2DZXCY3hMraFXeZAwTboFPKJjJfpWRlWc_J4gCBpnLstOHa6czQwTSh-HdrXUFOWpIs
        - kind: next
          row_index: 22
          token: BLO01ErqfU_qdasMnNyzFEsGzv19k69d-AZoGbJ36Mm_Qig_pQSTX2GeH4qL5EWdAUcrxO7bXP6aLFRqf5GlG2RTLw4CGEb5Ti6vsd_FsmXL1avyYFdmMb5L5YPjQAu8Lx_qbiwxt81CLPNz8B7lWU3A05hcFLbPhXqR
    - query: otter heron custodian:bob
      order: interleave
      sources: [inexact]
      rows: R5gunJi031QvMz5X1r42YfsFsBGbq_fDUkwck1xH2brGKkkK4bXMlOh9AZ
      tokens:
        - kind: next
          row_index: 4
          token: BLO0uLLnViLkmDIm0pBPHUx2wtjd2SyTVJXkP2Aw4EtVZFHqN_NZ5RLCwtCdPa87xavmtt_oLPqmOhiBHik_4F8T8xvgI_1PYKIOj2lnbObLbNWSaNe06fzUJlWfs9nNJ5-8T_rxRKL8VZzuKrZTENqylln2Zh-Zj9am2tXv-L4
        - kind: bookmark
          row_index: 11
          token: BLO0ckRRzYxOY1NHjg3J5b3eGq6bUD8dqsgIs1Oc6ldwHiiwbPfZL5fQ06SQtXTADbGOiCJwnlbyQuHKQBy1BU4A_RA9JpbRwjc8O6KceqwTrUISmfnUWvhHcetsH3Xj3sVJw1ukBc-NKjdQ8y4KJuRppq7n1zicFznt-h86W5N0avwRW0GoH4Ir8wIacRFYtwZwxmM2ZUTe2waFSeCRsy4tcg6bwPnzbySYnO0UTRQZ19PK9UWzHI6xyw
        - kind: next
          row_index: 24
          token: BLO0DIoPxnfvCrk0TYtJbeecwBqwMyFSXof14k3rl5MKL04Ee8AMDVVZxjA5kDx7BlVGELQgCRyzCATlr0NKAE4vq1ElecaVrLLZkG1_409sAyQ8F4n-V2ZEJKCqjo_TP0ZmQBxHvl-Ub6IN-Cf7_TjVbHk3WVb5m2q4jv6HUnyW
