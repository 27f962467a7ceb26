token_key: fsk1.AerewEccNEZuxmVhb4oK9rrVeSouH7Bv_Hy-6rR7gJg
config: '{"auth":{"mode":"none"},"listen":"127.0.0.1:8080","sources":[{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"opaque","null_keys":"none","sortable":true,"type":"native","url":"http://source-0.invalid:80"},{"cursor_type":"offset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_page_size":1000,"name":"offset","null_keys":"none","sortable":true,"type":"native","url":"http://source-1.invalid:80"},{"cursor_type":"keyset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"keyset","null_keys":"none","sortable":true,"type":"native","url":"http://source-2.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"inexact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"inexact","null_keys":"none","ordered_by":"-time","sortable":true,"type":"native","url":"http://source-3.invalid:80"}],"token_key_file":"token.keys"}'
gateway_config: '{"auth":{"mode":"none"},"listen":"127.0.0.1:8080","sources":[{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"inexact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"max_connections":3,"max_cursor_bytes":16,"max_row_bytes":1048576,"name":"inexact","sortable":true,"type":"gateway","upstream":{"notices":[{"code":"source_matching","detail":"","field":"custodian"},{"code":"source_matching","detail":"","field":"mailbox"},{"code":"source_matching","detail":"","field":"to"}],"null_keys":"none","ordered_by":"-time","orders_ties_by_id":true,"paging":{"cursor_bytes":16,"cursor_type":"opaque","id_bytes":8,"max_page_size":1000,"pushes_by_field":true,"time_cursor_bytes":16},"protocol":3,"ranges":{"-time":{"end":true,"start":"inexact"},"time":{"end":true,"start":"inexact"}},"settings":"%2A=60d29054"},"url":"http://gateway.invalid/inexact","warm_connections":0},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"max_connections":3,"max_cursor_bytes":16,"max_row_bytes":1048576,"name":"keyset","sortable":true,"type":"gateway","upstream":{"notices":[{"code":"source_matching","detail":"","field":"amount"},{"code":"source_matching","detail":"","field":"custodian"},{"code":"source_matching","detail":"","field":"format"}],"null_keys":"none","orders_ties_by_id":true,"paging":{"cursor_bytes":16,"cursor_type":"keyset","id_bytes":8,"max_page_size":1000,"opaque_row_cursors":true,"pushes_by_field":true,"time_cursor_bytes":16},"protocol":3,"ranges":{"-time":{"end":true,"start":"exact"},"time":{"end":true,"start":"exact"}},"settings":"%2A=60d29054"},"url":"http://gateway.invalid/keyset","warm_connections":0},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"max_connections":3,"max_cursor_bytes":24,"max_row_bytes":1048576,"name":"offset","sortable":true,"type":"gateway","upstream":{"notices":[{"code":"source_matching","detail":"","field":"amount"},{"code":"source_matching","detail":"","field":"custodian"},{"code":"source_matching","detail":"","field":"status"}],"null_keys":"none","orders_ties_by_id":true,"paging":{"cursor_bytes":24,"cursor_type":"offset","id_bytes":8,"max_page_size":1000,"pushes_by_field":true,"time_cursor_bytes":24},"protocol":3,"ranges":{"-time":{"end":true,"start":"exact"},"time":{"end":true,"start":"exact"}},"settings":"%2A=60d29054"},"url":"http://gateway.invalid/offset","warm_connections":0},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"max_connections":3,"max_cursor_bytes":16,"max_row_bytes":1048576,"name":"opaque","sortable":true,"type":"gateway","upstream":{"notices":[{"code":"source_matching","detail":"","field":"custodian"},{"code":"source_matching","detail":"","field":"mailbox"},{"code":"source_matching","detail":"","field":"to"}],"null_keys":"none","orders_ties_by_id":true,"paging":{"cursor_bytes":16,"cursor_type":"opaque","id_bytes":8,"max_page_size":1000,"pushes_by_field":true,"time_cursor_bytes":16},"protocol":3,"ranges":{"-time":{"end":true,"start":"exact"},"time":{"end":true,"start":"exact"}},"settings":"%2A=60d29054"},"url":"http://gateway.invalid/opaque","warm_connections":0}],"token_key_file":"token.keys"}'
walks:
    - query: zebra
      order: interleave
      rows: 70WB749nTTZGSYORzDD7eI0tYWNHwz0DLLZb3CnmLlY1bYzKgM-a-XG5L_ogc81AT6d9cX8FA5JiYhYLBOT4pibhO1oMKHDPkGZJyXwCc9e20zHXYVgee7XeQOPMzol3MAQBrCV0Ecp7KXQny7lsYvwln9tcMQLp2KlUpvTnQAuspM7jemTGbRGT9adBIBryfOHY-N
      tokens:
        - kind: next
          row_index: 4
          token: BsCmRD84DW3L0MuORJeVhaBG2uy9cfFwkS4pIu1DhWUGdjfm-5knZOnKwJqs9oyk00bJ68T_gY1aC6qxWxa-gEvQrgiwzMhBJkK9aH8Tc1IMyzu_vpAP1I93GU0FdlqLiO2haa7_4zEuozvIfKEU-vo84DKjwJKOw-JqWOdhk-WMI7dMWOM6lbXqkcsTnaL9ou-5USFnd4y8nD0NomZ2Qc2L7jBcRNgXBwtqWttKOv5cW0eV-bhAmSFqhOoIZK6Hat8aZEk2sZRbDSzSCCV9mrZDUDMt_k4bcylP
        - kind: bookmark
          row_index: 39
          token: BsCmRoOdFFZeXFOGsRv9QtY-UzcpuhFKwRbi7m6UlsNsyOj4upzwUJkQZqk12yriwzKQ1KkiJhlN4bMyztgSPBGMKCnkwkz_P2sBReLHbLnBqQeERNCouzluRrHeL0PTlc1ge6jhEIsRPspkJ5lIkd8AdnUj7_Qui6Ax8P7MOBcEDtZzZp8c6Z_16g4qhWBT5bWWr1tEbN-bGeR9mP2jqrumg8PtyXIbOuVeBA0DrNW5IxbtAajV5q3V1u-K2p8Oa44IoNC2IW0p0q-JRZBZP0YZCD8JI0FsuItEgzrFJoEbp4Uu_LKC3LjAeqiUVqgvKnb3WW1PIv0MHcPBh67oBI_qy7UXh-80duTAfcFL9YsBX1OWcRC6wmr3syyVaNUCkvF1OjxtXJtt3CeQ_g4Gyu4u88bmmmVHoLce8mwqTFpTccXSTobKHRe0CaAHZSP16djqK0mRQ5Seb6T4H2yElXo
        - kind: next
          row_index: 82
          token: BsCmEmo_ppTTJqV94ii7rGjy3wtAKD7Ef8_msT-aHM3uIu8QRSKObgoZEZAu6MR3snDNFIMWWwuWwY6Utzki4P9AylMEfvvGjlg5IdGiO8EMfnjKHicNFtpyNnKA3cSezi3o9Kl-GHFzGO3slmDrL2r7IBEMa1dg5EeUK_-73dKLXecYO5NWNGzEA8N_0DOnObjiD7s1TXt__SZmeQFTsfOPlAz4r7YzW_VF_5mDgWwcWdCfeD2uSZAUKiXYcf8P1TChih99mhsK431nvUxUyyF3-c0LG0vdu2wvElT3eZh9Y3l1SfdTgaA
    - query: otter heron custodian:bob
      order: interleave
      rows: R524T9bmgunJi031QvMz5X1r42YfsFsBOuDK8jk-zWlNDF4DuD5118R--7K4gPbRU6PDYX_Tx1G-FfNXqqzy0nYJdMhV3_x3DbYRIBd86gONBqEtcfNAW9fUGbq_fDUkwck1xH2brGKkkKXzKKFCJLdX45GF8Bqagn9ltEurz7Ay42WM9loWomJZaHuT4bXMlOh9AZgQ_sNXfs_62t
      tokens:
        - kind: next
          row_index: 4
          token: BsCmVVoRq9V4XmPvt2Zg9-9n6XX6HBB72TXMz_T-VG8jSML_Dpi6z0ctt9kSxxS_GDJWl0KsJigSJgxar-LUzTXng76qBVadayR40huLoK07t9cwhDNl30yeVIxDo5Ytgjqady9Ipa9lr9a0SdMtju8wea0MTmZuCuKWfz2UgRfi8VzlMQoCxnsdu9wEVWxOt4ZMDErIdIa1ysHJzI1kKtx1fI2c1jn3rVajIwuz8Fz_KYtI4ATmrAm9FS2XZQeZ3si9_3WFf2QCqsU0l7kmGljh_lP_JfANZL9pppx_cBAjZoAI2d_g
        - kind: bookmark
          row_index: 42
          token: BsCmsELJFmsf4F6k7rT4oxRonarL9CTSQtqQBeNpMhDdWVsrEXyh8ps_-2fzOSN3Ggf-na5VpPoHT7RaeSX6wcsRuX3DQxHPtvyfIGHN4EuOZTt-GTG5GAK8Q6ftmUqStPWyc2-oVjcs5aPlTIxxhFjKh-s7JckNCp7lk9hzsOCp2ztJTX2E5I20ANL3C1Kp_ednR17vuMBdgBjjgsWBqTW4oGbR3RK68QQT-QpmwKuLO8jzVVnWgJXu58TiHV7fPJRz7RHuqCXCCosuKjvZQBMlweW05JZU861-E3tlJpDBZvEdSBUREdBuF9WeXgbWA2nQSpztsjGkhyd9z4UGkzS3zudDqkqWa3KcYXzzJOo5Zz0yBFn8JaOjikqfXgvJyJckBxgctmygzGDmUMqsgM0
        - kind: next
          row_index: 87
          token: BsCm72lAOcmrCL5sD6zeXlT9w82MSrkN27rVCgf_E8TPqvTRRoBEuVzaLvAXdi7TxV8ohreZ__c1Hf4TB1XnEp39QZlC9oNKQUE8o14pMsOlkWDpVR1XIbJjU4T51-MjdHDK4XY9Rla3ryvTHTQw2z1cIdBamcFPj17Ek6Wqh9W9hIacyGZ9bVGP5j3P3UEXoUldU1vgnGZvwfFD-4RZ_B1SQh2kxgLS3DNo59fZ8T-xqzb0231-kO8Kq49IUnZC6eL0HQ7ispvqCLYZPzk-3RY8Kqwx8tRdzZgoaxVz7pBW6DJECNMRwSIq59nMCQJAnw
    - query: otter heron custodian:bob
      order: interleave
      sources: [opaque]
      rows: bmqqzy0nYJdMhV3_x3DbYRIBd86gONBqEtcfNAW9fUuT_sNXfs_62t
      tokens:
        - kind: next
          row_index: 4
          token: BsCmAavsHCz6I48EeMifg3PXRjFFtRg6TbjlRvMWHKX5gv1lcC0PlCG2eLeCMbDO-F6HJJm1Z_jF4MjRdzK6ys80l0UBs7I3hTC1fCeR7HAWQjg_ScNwlmIRnQ_L82pHbBebe1amwcOutSacD7dXMFUO9zj81fiQKWw7XdA
        - kind: bookmark
          row_index: 10
          token: BsCm4p1osGgDG27qqEz5SINyocDmv3gOEGz1tJMxf145Gfv0ruvXn2wBEPzD67mAgIUKY3usFVjQSs9NI1nFIsr3FK8kZq2RrNailm1EwG-pzHjzui3-Wbi-s9S4EZUyCCTR97eJta0cwf718Dq_PsnC5HXz366qYsMln2GzLrBOs9PW2eXi8erohWP3vRX7HtOFoLB3A-JSMHsXufoeDZBLXLkY7E33EjsoFEm-TIAVfj1RLDELSNM
        - kind: next
          row_index: 22
          token: BsCmyNIpT1W_r6CekoHcqAn9lj1YWZ8YFvGnX-kA85xzjH-dJTb0rwOFcUn5tKW5wuRGzy9fR9HzuxCVlhrYCbR4epIpQrepmH0pbwadXGFdggXfvERGYJEayp1nDdoUXJaUuvGaWxk9AiPMU8oy1pQ5aWD7sLmX_87QC7KK
    - query: otter heron custodian:bob
      order: interleave
      sources: [offset]
      rows: T9DF4DuD5118R--7K4gPbRU6PDYX_Tx1G-FfNXomJZaH
      tokens:
        - kind: next
          row_index: 4
          token: BsCmm0RF7bf4EJsSFThfiFzCkBVrLb-ZAbrCWiF_r_WB5zanDvqyk7vbveblrS7rBUHoixbNPvLdStrJ4SWT_7Ch449VQ0tgz7QKn8orcOnEAZyRnKDblypcUSEQVcQLkDfECeK-zswqmKNmxHoZHXz7bWFzEUcRit4DNSELbvb_vxb1
        - kind: bookmark
          row_index: 8
          token: BsCmbDij3GoPcwfd8qRgNvmD1Y8PTcvBXuyNkfpT3ve8DQNz07isSAQ5SO-nI5GeWfIoyaFJENPEPzgBAVT_4tjssEVN2OaLD3P1bsr6yg3nJHviwLs5nJY1n3zewSO2N6j2xJF3qsM8FJFjpudM3Ht3Yt-V8lm9z_RCS9NmNuw3NWh5uPQipemjnRtlu4D--pfCsQFj3iv3lPEo4x8QawM_XQpsLd_Al89h3T44BzNYTwZYCTc7oSdvFuqe6w
        - kind: next
          row_index: 18
          token: BsCmabStZsrPSplVLBNSnNR5XnRNoupO0G7AUYSCl174w4uifh-L6wgNX-c1UrYC0ZdoW6hFbyBBm8aZ7oWhc54m9cnrDDJYHFkRQiKVLv3mnqxPegeClEAIfr7hE-XkH6HKmJ7S8GOXo7i8E92tXSOg2LqRFjKJHYEhSMK-Gw
    - query: otter heron custodian:bob
      order: interleave
      sources: [keyset]
      rows: 24OuDK8jk-zWlNXzKKFCJLdX45GF8Bqagn9ltEurz7Ay42WM9loWgQ
      tokens:
        - kind: next
          row_index: 4
          token: BsCmIw3788ecVpgzCVNlB95IO2oSQgFjMbeiDYQVKGf0pFO85K1tVrfFuacMpG2ehbiZzjZH48xiwF-c7ARe9BOgV47qdz7HAGr0PzsXN1CEBHxWoefZEgXFuzXicnhE0JPAyTLpSYm-cDSS7LAiYj9ipJV1S9U5tmCfaPg
        - kind: bookmark
          row_index: 10
          token: BsCmCqSd8WSAsggXnlo6knh_kR2lPjWgnBtZqSNswO2XuNRxqklcqM4wFPRPACJ2noKRfDAUhx8MMMXuDRTyXQWnSb1_4hxUvmDy5fCpYqLj29dxfR5PeX5vOSTg7XaImUN9J1k_LPZoWZ8Fd1NceydHPffnt6SNS-0R87DbhCFzppwgzLMoki6oFtPDHmiD3pyly5dFGh9gPfHEFb512VlCttTv7ahI-2cj0lP4OfFhvWHMnX99wu99X5w
        - kind: next
          row_index: 22
          token: BsCmYZdlno1znFE0tTm216vORVgdJo4_KMfkCksGRAlj-C2rYoQVewE9xkPtgmY0trCeUclZhWjfsXOmkov2mhjOOOt0Ek3jDwej5dBcYS6facEoHf3DVyLt_Ze1VNWfpc27rFetDXGrF3LWLDBiwVO2fJ2BCqhmeYObiDGo
    - query: otter heron custodian:bob
      order: interleave
      sources: [inexact]
      rows: R5gunJi031QvMz5X1r42YfsFsBGbq_fDUkwck1xH2brGKkkK4bXMlOh9AZ
      tokens:
        - kind: next
          row_index: 4
          token: BsCmJB1UatzUqNBGuqF8M0aN_LthO0TaghtfsnsaMvBCQ_ZeJJ5rKnGr4JuQ0z5dhm0uLfTePqET4iOIrepMSUJ0MLA9Uq1nkwuWffQaaLPewWh8uTz7Tf8y8tZ7JwK8kb_CsIl-K-Icy22mmW62LZVaLLv7S4LHbVJo9hOsNoTdWy4
        - kind: bookmark
          row_index: 11
          token: BsCmHomNk7RS7zH775VIVuVNgHvfjMMGZsAoqNtilkzWx82wpS7M-OtZd_mF3W4PrxI8bhqczbkTMYqqoOG1HwpkW6fkLKmDxEDDeyA3u6nk2PGP-GRq6xYCHTBCIUEeSM-LBEWArpLwPn9ExntB1bfj9VIHYrG2ilPeBw0eivYpDyu3FBggdLKABxbElZcJutJKt2swvYUbbJtpRT0c-VX7a_6Z6T5VTDn1UBiloYG4_Z_75FBYBznKAIWJIGQ
        - kind: next
          row_index: 24
          token: BsCmQ_sSLWmH9GKZmV8fm35s_9Lue2kl_H07Gy6fg_i_cOuKj6Oj8FXxuLVu7qgSGX0nt2O-wfeVAyRlkSCFaMyi5cabgArM_QUIb4KE8GhbbUtbbvgRC4RolA_7TpNX1Z2B9VRgJbZIfPxrcGrdo0b0-o13CzDyQmExg1alJ507YQN7TQ
