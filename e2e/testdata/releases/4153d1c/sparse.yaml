token_key: fsk1.vPfZGReztzq-RjQ6bkXtWq3lWuX14Qyaq5-WiJVvsfo
config: '{"auth":{"mode":"none"},"listen":"127.0.0.1:8080","sources":[{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"opaque","sortable":true,"type":"native","url":"http://source-0.invalid:80"},{"cursor_type":"offset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_page_size":1000,"name":"offset","sortable":true,"type":"native","url":"http://source-1.invalid:80"},{"cursor_type":"keyset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"keyset","sortable":true,"type":"native","url":"http://source-2.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"inexact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"inexact","ordered_by":"-time","sortable":true,"type":"native","url":"http://source-3.invalid:80"}],"token_key_file":"token.keys"}'
walks:
    - query: zebra
      order: interleave
      rows: 70WB749nTTZGSYORzDD7eI0tYWNHwz0DLLZb3CnmLlY1bYzKgM-a-XG5L_ogc81AT6d9cX8FA5JiYhYLBOT4pibhO1oMKHDPkGZJyXwCc9e20zHXYVgee7XeQOPMzol3MAQBrCV0Ecp7KXQny7lsYvwln9tcMQLp2KlUpvTnQAuspM7jemTGbRGT9adBIBryfOHY-N
      tokens:
        - kind: next
          row_index: 4
          token: AruI7pxlatrlLRW_8Nk3g1jGzzx0GM9-g2kYe1xqsD-WhwZYy4a5N7GCXC6iQlLFEfcKb1McRo4hDxmTpK28WBiZg0AjRVS07a-PrrjCxw2uv8N7g1TLibQ2hDcs_xfBoaE6RXO2Bxmq_U2dLFcNVN_gEDHWkH_ZPLauy2tGGioJVyndi7Jl_uMOS6l8zo7P6mj3UOXRUwrVEEPTG01em7dsHubkeMqjF2qu2XfuGvCMiHsHe3Dy1ifx4OIBw5yaqQr94s6aLz6hw5f_XVJ0
        - kind: bookmark
          row_index: 39
          token: AruIxsoXjLiQdNc_nxoSjv21L5urtzIDOkv9yXhxCcHuTMzl-5FXS-NwhL2VeAT6OHCK7KEmKGTZBZPLx71ysba6U6OsrO9n3psKplHFCVeMhODWg7oK8P0c8JOE-hTF8X1Q_ln8sLKznHv46QQXs_ZXRJPuNhPqYOy8yj84NJx6wh0_Ema2GAxXIuaVgXs2rC1FegIbev9Te70g2pUwDcbxVygkNp7291h0j-C5waZFDAAPIurjku3HmwBMtI22AJhgWwQH11T1bMbMXQvQD7D7vvJWh4QyT_SgPw_snmKcJ47gPb9UHr8ZaJdIebyg78fxaZYcm589izlEW4VHWOKbhtq-kKlxv6yUD-NFZjqj6NuqUYIkjIGCV8rjk5Xkr9XIOnPDJcLR6SDbjvaP_QB7-xr-giPHRfvayPthEwdyJePO0LYhPZnO-k8g-w
        - kind: next
          row_index: 82
          token: AruIcfLv6nJd7TJ6xGJS5V76MDkf_I-H_Yqxu6FrQmGfJDTZFNs_QJD-angfCyR4IpBt-QcbyOpkW56DoL8k4hu69c6K8Kns6jD1Z5hh6rdWz6hO89TK_rOmibbeJMpSNUseeJ0zMnXHh_hw7oRt_48d-om45xu1ZG6W3ptdS_8sJFADWMi_xGSXIdcJTv9Sj_sBsDFm_fgK6IAK2lY5M5F9eLd_jjdlddOL5YhsquFO0bRLmag2ZzXrOepiWMoqmxnb4fXJVQkma6A3M_uvjgC6HEwX
    - query: otter heron custodian:bob
      order: interleave
      rows: R524T9bmgunJi031QvMz5X1r42YfsFsBOuDK8jk-zWlNDF4DuD5118R--7K4gPbRU6PDYX_Tx1G-FfNXqqzy0nYJdMhV3_x3DbYRIBd86gONBqEtcfNAW9fUGbq_fDUkwck1xH2brGKkkKXzKKFCJLdX45GF8Bqagn9ltEurz7Ay42WM9loWomJZaHuT4bXMlOh9AZgQ_sNXfs_62t
      tokens:
        - kind: next
          row_index: 4
          token: AruIV7ZO8dcfqHX29lotGCnPlKC_Udxkc3HcSfDZLeJztxBY0p9lWbHnfbuxExVh-demt-Li8WNmnhzv73Qh5mA15k-eb8_HIHIwR1aROtrBDAYqd1fht36FTrFlgnWJSJO302nhqnEAC9rrBtTtCBv-EXpR42b3OuKylzkblw2X5ChrAixqSBFxb0yRzvpkF6OKi0SLgBYA8SjmxnraLv7PE--D7aKgMc_UtagVQIGmBXwjEfO1C3aG1mITaffY7JhFiqLroSplwJEXkpCHPm4OReRilZTCOL1LCqOQ-OJcvw
        - kind: bookmark
          row_index: 42
          token: AruIS04AjF4mAEB7f8MXVoH85cPnJ6zF62AC83ZMwM23XKtALZ9il08ZadVkX1TRFPSjSs6AIh8sKLBMy7gjFtnLVWroevOFSQwhvHNnou8PeFvTqByss1QLwp1bqU3MfhnZuuMK0Y-Q2FGMprmz8zwKa7dc7OZhU2RaljyN-H2yj5XAHMwIEJn5hKv7R6ZHoEHaji9EECKxRuA4Yd3ReEl4rlPsh4x3GNvvOR_4r-xZfA1_g0wmCwPK6LEYAjuMwTwStd1SqOG6RNDcz3tens4UjetAlUNAWYEuVEfDZUKyPM-1h8Kw0Xbl00cbXq9VMcWkNgshe6w5OaKUrfQE7KPhenizTBijVjKenREKjFcAYetZBIMi-bnTqKCGoJUG5vvAIyfZpBqG6o6PZFoZRCKvZ39TjReL_pRfW7dd9tqcwVf_3JGUlQrAf5-evt370FMeOuQF8iSg7ijH
        - kind: next
          row_index: 87
          token: AruIy5AEv8a--aOuDJXJcXfgIXwBl5eSP2zXDxwCifgLTgtWTLanZmxkYxhJ1mviQ_LS78BxVHJA16qrSmdQjUT6UdR11XSn5hnbRELWZ3hD8rqT4ZzU2MiNix6ic3qOkWsYRIOwH5xsASmSzzrL-ifgKwv2mqQubIdvJbm_kCISJmSNx_NnLsjFcoKt22ceT3sH9xjBcKEJMhFIfWyDTFcByiQuJy2HK1nN4-08y-MkRVjVNDYP4LcCgrvWnQ-uWdRIumB2Vk_ERenWqMNdXUMURMzg9rRTka3OKP944foImIo4cMghfx0
    - query: otter heron custodian:bob
      order: interleave
      sources: [opaque]
      rows: bmqqzy0nYJdMhV3_x3DbYRIBd86gONBqEtcfNAW9fUuT_sNXfs_62t
      tokens:
        - kind: next
          row_index: 4
          token: AruIvh-dt42liAERmAkJ_yFnVsEgcyKVi9kyefuGDsl6Id0PcAhHkkuYPtgQ3HcagbejUCla7MDTdAaGUfg_ERABwXTbLztv7LPc07Wws_l1UTfNrJPp-1itY2pxRVeK8hZFai_pLawASQ65X6vMgkGHfssVSyo
        - kind: bookmark
          row_index: 10
          token: AruIdStrE8motj0Eo4sdpUMtFKw1vG_9u1VVt6o5mmy3Ekc3Ae6X2bqpX1CCFyD5YOf6PVc4MeKZJXiX1BttxQX2qqwjb2l-6t2_amelXnvPrvjVcnu9Reimx8kSkkV417--zcymAR7Qpqi3nQjz2CTMe5dh_AKNbgeyxxai7o4omYTys-8ANr3VbgQsslMQ8F0sq8260OoY2_0SUijvTJh6VnDtwkUhwGDZBcxYvsvPW2A
        - kind: next
          row_index: 22
          token: AruIXgh3MVIu3EcGUOKU1vBfNHO4DBtIhTtNhQkZXUWSnzj-BpH_5Nnyg-RbNII0nLBxcvA91slSneJkiPsw6d5f3osEBrzT_IkNezwQd2B4ZUCyooPjVRLkTrUpGr7sgJfj2nR3a0c_quOam4LfLZHflA-ipT0
    - query: otter heron custodian:bob
      order: interleave
      sources: [offset]
      rows: T9DF4DuD5118R--7K4gPbRU6PDYX_Tx1G-FfNXomJZaH
      tokens:
        - kind: next
          row_index: 4
          token: AruIuh2Fn_iUKx8LAuhXFkyFOfTyl64f8UcklZYUp70OaXmA6Z323_jWM6m4fcqhlLCrfvUg9tDYTTYlOvMNbi_6QrGHhcZwLU_N6BG3pRjsayPsNoQnQGfr6tanGpteLbZ1KqW0YTo-u7yZ0ExuccSYZwu9aslIGQE
        - kind: bookmark
          row_index: 8
          token: AruIS8nFIUf22dZQJKgKWRYTGhehZT5xHW_EWhqN97iy_kPOgcFmF-tUCQuRRtmuxBMS4ATZoUmfHlRs2gtLCRBBZpAEZl9eNg7Y9UKoUt6VUbCYGVv8LqNKVuCI2mRhS8kJDzU_cX3GmF-lVkE6XZ5QM5HzY2C9CzjX-E-b8KKJ5xIQqNHvwnzoZCwR_UhKmQMdS0nfOYqaRxHcPETr3Xuy-A86TkE9aVGxcVi0WQJg9HWDKbJj2w
        - kind: next
          row_index: 18
          token: AruIU4X4UcOjBHvMEt-wM2QRH2fRTkb-nJmvV9ThYXG7x7635C3wdRaxwfx05PwJBpmatD3wuNiM2kR34AQwHvfqAKmTVg6-K6BIYJZsC9kOmlSDPkm7C9es3D8gj1n1zLBn9pe4AKDFt4HitpxWn3_ZJJizf_7G
    - query: otter heron custodian:bob
      order: interleave
      sources: [keyset]
      rows: 24OuDK8jk-zWlNXzKKFCJLdX45GF8Bqagn9ltEurz7Ay42WM9loWgQ
      tokens:
        - kind: next
          row_index: 4
          token: AruIS3EllqIIPa8KYLE1tBLq4xqcAQzM3O_ypBxymEFPP1FsLTiDyh79QrlGvAE5FNTABa2GBTse-Q8O3PLeu2eaurJNo2g0fHLcdq_CyvrBY4fyhRegYEqH3AHOhPORKr4aAxQsZJbcuL2ywei8pVXHTVrXMg
        - kind: bookmark
          row_index: 10
          token: AruIAdgxYjmsFBl4SGs-n25MXL-CvMlKGQtw17s3B5twl_DqFUddT_IjnRyan7imeOFGx1vZnWsQA8AS3axvm_r15wkM8tugZDjtDhLIIxOeQiO6gBQ7EhVeuJu2fOumixbPfbMnW18mGXlBgOSrXiOd-bdwJ_EEEewMgpDxKVZO-hj_LEdzzEQ7y3Z4dDNma10H8ofix9P8cWZtZ1MygYovM2UstCCUe4RfVavWbHAlPJAwLr1u
        - kind: next
          row_index: 22
          token: AruIpeqJ6AfUf9m0APM566R50Ry_5rqQJPni4jV5CE34fCaRBshh37vWA1PxZ1Q3lYjFFp4zfzgvTu9XEpYh1N7ILT4Rn8gA9jEacgy1lc4pfrso7n6TwEkGpDf-esmVBmAG_RRrxb3ZmNIK1he9rbwKLG15wtiL
    - query: otter heron custodian:bob
      order: interleave
      sources: [inexact]
      rows: R5gunJi031QvMz5X1r42YfsFsBGbq_fDUkwck1xH2brGKkkK4bXMlOh9AZ
      tokens:
        - kind: next
          row_index: 4
          token: AruI5qyAtHY4ydhb6t-2enAJJpoEahQN0vo4k4N1iZ9F0v-ypT9yzKk_W5MMdPY-9dEYnh_4y3RRJXPHiRpN2AVnyCMAbpRya5iAEBnt2dOe9WOcX4RRVKWMa3qmSKFG_91X72PLPxhLxvYre8SdrU4D_xiroHUnS1AuK6I
        - kind: bookmark
          row_index: 11
          token: AruI0xCyJr528byisnCGFrsD3D_Do7WxsfkI1U2yBjQ3cTbHLKKFBVXACltIkElMn-mZa7PjiKOwbXFXQ6io_1QJSnpb55AvqA4KZIo-EhSoUmH-UPUXe82d-JpxALIYbbb38OZAAfV68RMgoal2d8b2_06lug_3R2xcTzAOCKVs0KjLhYkTU2fIug-Hj-lQxbu3tlQnB_jfaNDEpEZRK-FcJatwMqKtbtavtdFIkqweV673lsPyfg
        - kind: next
          row_index: 24
          token: AruIMson-GADTZ-DB9df_x3vXrgkVYfGRpsaqQrMbuSi1r7hfUhHK8xIypJxKsAn4gKv7zOwcv5Qm1ZAPAFwmQS2A_z_LtA_vh7aUS_R0xYqFirIy2H9FKHEcur18ysfZHeUCGOeBER0e8XznCa7lmiCOPEzJmapuBvn4eXD
