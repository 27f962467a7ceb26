token_key: fsk1.ufKUxoQF1w5I4KG0f_FbmKUTLl0VnnbVMlADgnccEvY
config: '{"auth":{"mode":"none"},"listen":"127.0.0.1:8080","sources":[{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"opaque","sortable":true,"type":"native","url":"http://source-0.invalid:80"},{"cursor_type":"offset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_page_size":1000,"name":"offset","sortable":true,"type":"native","url":"http://source-1.invalid:80"},{"cursor_type":"keyset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"keyset","sortable":true,"type":"native","url":"http://source-2.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"inexact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"inexact","ordered_by":"-time","sortable":true,"type":"native","url":"http://source-3.invalid:80"}],"token_key_file":"token.keys"}'
gateway_config: '{"auth":{"mode":"none"},"listen":"127.0.0.1:8080","sources":[{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"inexact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"keyed":true,"max_connections":3,"max_cursor_bytes":95,"max_row_bytes":1048576,"name":"inexact","sortable":true,"type":"gateway","upstream":{"marker_page_size":1000,"ordered_by":"-time","orders_ties_by_id":true,"prefers_ranges":true,"protocol":2,"ranges":{"-time":{"end":true,"start":"inexact"},"time":{"end":true,"start":"inexact"}}},"url":"http://gateway.invalid/inexact","warm_connections":0},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"keyed":true,"max_connections":3,"max_cursor_bytes":69,"max_row_bytes":1048576,"name":"keyset","sortable":true,"type":"gateway","upstream":{"marker_page_size":1000,"orders_ties_by_id":true,"prefers_ranges":true,"protocol":2,"ranges":{"-time":{"end":true,"start":"exact"},"time":{"end":true,"start":"exact"}}},"url":"http://gateway.invalid/keyset","warm_connections":0},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"keyed":true,"max_connections":3,"max_cursor_bytes":72,"max_row_bytes":1048576,"name":"offset","sortable":true,"type":"gateway","upstream":{"marker_page_size":1000,"orders_ties_by_id":true,"prefers_ranges":true,"protocol":2,"ranges":{"-time":{"end":true,"start":"exact"},"time":{"end":true,"start":"exact"}}},"url":"http://gateway.invalid/offset","warm_connections":0},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"keyed":true,"max_connections":3,"max_cursor_bytes":95,"max_row_bytes":1048576,"name":"opaque","sortable":true,"type":"gateway","upstream":{"marker_page_size":1000,"orders_ties_by_id":true,"prefers_ranges":true,"protocol":2,"ranges":{"-time":{"end":true,"start":"exact"},"time":{"end":true,"start":"exact"}}},"url":"http://gateway.invalid/opaque","warm_connections":0}],"token_key_file":"token.keys"}'
walks:
    - query: zebra
      order: interleave
      rows: 70WB749nTTZGSYOR-a-XG5cXzDD7eILLZbL_ogc8A50tYWNH3CnmLlJiYhwz0DY1bYzKgM1AT6d98Fe2l3MAQnwln9pi0zHXQBrCV0y7YLbhO1oMKHDPYVgee7XeQOEcBOT4kGZJyXwCc9PMzoKXtcTnGT9aMQLp2KQAdBp7lsYvlUuspM7jIBHYpvemTGbRryfO-N
      tokens:
        - kind: next
          row_index: 4
          token: BMpA7atLHO-eXPK6fotLpEMfrAJ15pMH0tMyLOhqU8IMNiSZ6nZZzlUd8ZlvkvVrw-udiy0CIY78LHtswuWYqImPr8IAzkhbR7J2jYS9DVUOm-oRYNawBvo9ySr7z-HAWMIelqJ3Ip0LLm5oidWzk9hvzRmIny0K5rRL3eBCp8GaiSz0nt-txzE-Y3g9EmbQGB_qJULXZXptpJStMmlCyEMmZEvtrM6R6Noa6pYfNuLrR26iNmIp6Ym8NVkYuT5PKjbLbSEkribHy33S1YL_cCcn1AsyJG7YcB7b
        - kind: bookmark
          row_index: 39
          token: BMpAXnMQQ_JbYUq3b6feZ4zRLQeuQy2oVRMnvMF_-4erJWcIrYkHzatROIW1eDQTTKS5sS3uutWX00l8EOHw0-HOoHPX59k3RhzrhrYgNZOCa6XfmDoDYp8owpTUFfqfw9ohk9IEL3pxUEmz-m-lMb6UmSJO3TgUAvGXYpQzn5GTx143sc_Cp_YRj3wr4LkIJWR9H_fWD8DwLaRB_AyfMEhFIZlK6ZyjNwwJvDrETqVIe7tRBi41F0mj7HgZGpAuZVNtApkDmAniz1Qur7sNupT2BPXobMEPg0vduXJoeTWuvLDacaK1SmaRttdbmhA4OXnpNnbs25yr--de28ykoUuviXMPhgQ6kTgo1YaKs_0rnZFlpO1CeCTuMe7gx7Xc81hp
        - kind: next
          row_index: 82
          token: BMpAA1uc9te7g2Sa5xxhut-92MKqf1k6IO1vZRB5O4xhFMiiGGClaELrMUH07mkoQFKFLpsDlK9jgCxMMLlJ1nM3fFvhX_glPJ613p-5bNUEuvpbLhDol-ZLzoOW5jKBXhHTCjBB2DJbGqZdnLwUSu2xcRefzx90zEgx2ynGRlXpdQMYSUdoPcztWGzchGh6KyYg95ufMe9X2gMWEK6hkTwG3cSGpuUAqMz41OFWY-29SzbBgvuvXlTLnLlgezRhnh2HwGDjjC2AkOcdgg
    - query: otter heron custodian:bob
      order: interleave
      rows: R524T9bmgunJi031QvMz5X1r42YfsFsBGbq_OuDK8jk-zWlNXzKKFCJLdX45GFDF4DuD5118R--7K4gPbRU6PDYXqqzy0nYJdMhV3_x3DbYRIBd86gONfDUkwck1xH2brGKkkK4b8Bqagn9ltEurz7Ay42WM9loWgQ_Tx1G-FfNXomJZaHBqEtcfNAW9fUuT_sNXfsXMlOh9AZ_62t
      tokens:
        - kind: next
          row_index: 4
          token: BMpAmNe2D7p67-3evSyt8JN8fyW5iUYSAkgDXA73BHcskq_s3zhhOENdfgsiFZhwwX6Tay9FGGZSJLVxnawsNOUcoX8pwjFNcuk-_h59uwjbMMa9fsbHta0ABSzQOtRHIGacmUScXKUuQyReoR-z9RyXlUpmtdVWxWwCKbaQjxWV_mzZd6KTQ2vhrp5flqxXDJlrZzRnqw9UyLn22xiYCCBWTrIQroyXvaI7WFz57lBARFvdqd03Ck-IosSUeWv72cuJ5Dg8ANaOO3XEfltIQCBOfC0hGb_ZlOkIaozpp3tnHWft2DpzV9WYmOEVy4HQ
        - kind: bookmark
          row_index: 42
          token: BMpAuxoxt_U6eVMlP6ZOJbjNelEnb93YhTeGVjeFebJjx_lbd6CSDDcmUwPRQ4MZD6UmksCl_pTOGdVxZRLhwriPQ1GQcs7O8HI2igndB_WjjrjBPjxo7PMBCfi487eEs4NdT7F_hTnm_55GUmZgall_cIRqQeG2yhP9LiFrAiS7T7JjSF2oKGATgExokw6tVmq1cWZ_00K9wjDkTRFsj-SeDZlWQc_v6c_MqWzoCRmOHj8CyPLufwPurU5Zwstk3AVS4veavVkjioENoem1ftcsgFxHMmc8tbQDVc0xi-UhU1NE0oVxCwFyCqEvE4GQhTzZ_VAr1a2E9FiQQsYcTH8SQTu2sKXPy1QCsEa1Tav4IGkJyTl5w8Ti7U64ane-JJwdUj3J9e9oY3BoJJkDYjwwQJey35IucR4yLIg851eZfr5mwPM
        - kind: next
          row_index: 87
          token: BMpAY20yrocw8u0UugxuMTy0pWptLDAdjCl-FbY6OEq5iXn_Tn-8CDquQoukerLo4W-MNnLo2kv8fa9zDm_MtZAkS0ixcTTrDeQhXnmgKezB_5zmvn_sQoDau56XkcpHrAHZAGWwhlQa3PkCxkUUd7wYRqn8hLsXpeAmuCrL2Pd90EdwrifkDfQfY5dUF9RdDr29qDz5DhXy1JJtdmhAsgUNx8xkcxd-74IHB3bAub5YvfWq-7Li39lKSu2PPGjaN74lfmhyZHdkfw7znDb6zW85BZwJIlEY-dP3Pplz0_8_Kw
    - query: otter heron custodian:bob
      order: interleave
      sources: [opaque]
      rows: bmqqzy0nYJdMhV3_x3DbYRIBd86gONBqEtcfNAW9fUuT_sNXfs_62t
      tokens:
        - kind: next
          row_index: 4
          token: BMpAIr-E2D3kV2_-1oxg2RDGHrVpXL06wIOo3u1xZqCql4QdHpDPciPncsx6hk1f42ZG6ObAtM45Jg1BzbamFs_sERsBKaTvAHxmGc0vnM3gDyc3R9KzQa7_4IPTHapXhguZiaPqtmOcdysoFMz-_HZP3K_lvBq54l6jcPE
        - kind: bookmark
          row_index: 10
          token: BMpA_bhTZ0cBF7L0xOb7j_ir73Q20SR0y12ikIZpZVmQGP0fe4K-HUh-TI-Ho4EdcI6Xnqpb-rF6-XbjPTLdZk_Qfwvk6mJaZisb2I1qJyUuW6l8qkhIxv6xVlRqVwxYoUUqlpADmjLyFOa2ICaeMbww60IBkTmYQgTGi0acHDD-vSp1oOwYrpI2-BHipsGziX-VkuTK9iGSkdSo8Iwc4Hk0u8RAouXvBkeY
        - kind: next
          row_index: 22
          token: BMpApryh79b0MZPT2tRov2tlg1yyvIct2tNFsIPEz2dqY4ssQts17AKPmifh0HHNbQ1frjwGIR1odS-h3VUkZ2kz8SJjirPzD1iZ-VdGRtOqMh-WU1S7x8rSfLggseLjUoRioHG19sQAWJ2zHHTRHAMe7A_6apOfVrPAO1EUYA
    - query: otter heron custodian:bob
      order: interleave
      sources: [offset]
      rows: T9DF4DuD5118R--7K4gPbRU6PDYX_Tx1G-FfNXomJZaH
      tokens:
        - kind: next
          row_index: 4
          token: BMpAjBEpen0fiUQ7gN6Gcwggr_DF5agf8oY0cSVK0MQsQeE4C8-Qh-RdBfMD1kCCFgOkJkc41yb1sHPZxh6KTw6CqZXV-8enETZcG7vzpADKEebJADnDcgCbC5w0IRsPXvjnx4Ga4bdUjcoJbHwiRJwqSMUCLa-TedECPA
        - kind: bookmark
          row_index: 8
          token: BMpAMLmL1ApT8E8dbJrPWAwOkybJfPf5MJG4N5iTdpgboE_Pb-G6vq4APWL9YZGaEhSMJdqxuh9AVrtGyCFPqEMRJjyk3DJkf9B688wOmU8GuvI11w1uYubxt3QlJOnrPZUZq3q8txcmRNkZJhWrACeoX-7DaAVy--15XfvWhEvxV_2cZO10VVz0GC0cOUM5DSLL6rHMe3vi_tDLmKLUVevi2TToHRBHbk54RNI
        - kind: next
          row_index: 18
          token: BMpA0nSgwLGthONub0LxFVrG2BS1usNnCGfL2OCppKRY8hDaqdRcaatuaavP-EYJSzVG3XHCwP12WSA2NkF_2uNioTwNgVsFhrsX_gI3AOESdseUaRhNBCgU11BGUm4b2iHTnwZFZW_wsNWebZpoh9pNwof0_T28k2nZacs
    - query: otter heron custodian:bob
      order: interleave
      sources: [keyset]
      rows: 24OuDK8jk-zWlNXzKKFCJLdX45GF8Bqagn9ltEurz7Ay42WM9loWgQ
      tokens:
        - kind: next
          row_index: 4
          token: BMpAuI9XFPjpAUQqJ0ed5pvX5Rq1Ei5GSq6X_EdbHHdsDmEKuJqxm3niRqbV8NedFp6UZKMR8zn27SN9o4SUQuXIBy5cTukY5gll1NRlhZ5XM6-P6dxNgutG6pYBpASDs1GjgK5tJtaggTV3Bl9FsN1Cd6FE9f7iUynhrQ
        - kind: bookmark
          row_index: 10
          token: BMpAB3fw-8G72I9jC1lYDMFKvYLwaDK3ACrlrB6kE5qqvBXh0I83K72W43_-SMGG3ntCICBitS6Qk6zCM_39B9Fp-e0cGv0lfcrXayNjPGyojNHUAr7-wPkLNrUrPY8E3yRyYQVE2qAwoM3huZ5VrnBH3L1bWW1GtprFoHZ9L_NSBGXw1gRvM2TrXYwS3Poz0i2bmEY7vJg8Sa-dnRIRQc3gHTI-d_5TRaVRKRE
        - kind: next
          row_index: 22
          token: BMpAUNUznDv9Jg1YK1-KPymM28rAtfgqg-Wq0iTtG4LdgiN4sZddjFfrbMwltQXIZRwgoRIwH59TaKOgJiRwimc5g7QXgJeSpxRvP8dfbxxWfHk6Gpp8zM-PpBhWPcD6WBEp6VkwdFzWfi-ybSY_W_ZwppLHsvtE5pSMQVTS
    - query: otter heron custodian:bob
      order: interleave
      sources: [inexact]
      rows: R5gunJi031QvMz5X1r42YfsFsBGbq_fDUkwck1xH2brGKkkK4bXMlOh9AZ
      tokens:
        - kind: next
          row_index: 4
          token: BMpAtasZ3lO6ptl3X2x2f4FYlYz9A9j1XeLGzCHqyUsYF0AF-mpyAnL1FufxvdAkbOQlGHUg3TXvBPb2KXC5dsb9b60taryorHDyB5c31DHjOfjbo_kaaSGSWX5yMRVfZJZo2BIWIVJyyt41mPdLDallb99MaTxIvQjUumRW0BCXOE4
        - kind: bookmark
          row_index: 11
          token: BMpA99XaGrH7lfRprAcpHtunfzfx1-szxvPM9Lc00MfU7XfZ2G_luV7sX1wtdL2b0VfmkGuss9bOLvCRiisBX7Mzfe4s68CMynRYsIrSwcZCxRbMmbybZihu4eUhorDd--EUpcytySinxDUnaC_gtpyLcgqYORiPqVzkP7TjK4bU_eY9KzXeQT-rcKuTSFKUscBhfvVFeLKc8KzgYzWG_TlgjW_N6Mox1H7dY8k3P6eJQdv-x0UjyZTSjsJu_g
        - kind: next
          row_index: 24
          token: BMpAKgXehlU3fzAi5SdG5KapmBCdmN0eaN-8WpW53h7qpiiFLsdw3_db7iM66q74jOZYZPq2_kM-EK-CEszD4gKyx7z_I-17IrRTj30e56sd1etIXd481B2u3-Jaom_eisyi_lM2wTGplgTocnBPWusUxUE1fuuVRqvBAnBjJAE39SGa
