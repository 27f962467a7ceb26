token_key: fsk1.2rLJ2v74ZQ-bzY8_j_RX97OT2AtVZBNk9hROjv14V3w
config: '{"auth":{"mode":"none"},"listen":"127.0.0.1:8080","sources":[{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"opaque","sortable":true,"type":"native","url":"http://source-0.invalid:80"},{"cursor_type":"offset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_page_size":1000,"name":"offset","sortable":true,"type":"native","url":"http://source-1.invalid:80"},{"cursor_type":"keyset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"keyset","sortable":true,"type":"native","url":"http://source-2.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"inexact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"inexact","ordered_by":"-time","sortable":true,"type":"native","url":"http://source-3.invalid:80"}],"token_key_file":"token.keys"}'
walks:
    - query: zebra
      order: interleave
      rows: 70WB749nTTZGSYORzDD7eI0tYWNHwz0DLLZb3CnmLlY1bYzKgM-a-XG5L_ogc81AT6d9cX8FA5JiYhYLBOT4pibhO1oMKHDPkGZJyXwCc9e20zHXYVgee7XeQOPMzol3MAQBrCV0Ecp7KXQny7lsYvwln9tcMQLp2KlUpvTnQAuspM7jemTGbRGT9adBIBryfOHY-N
      tokens:
        - kind: next
          row_index: 4
          token: BNTQ_eoJQGVxQNojohF-qYkwNacSDWAp4n0U6DuUgDSRJ30DmTvJLP-PTbrz06URfBPk0oyQCz5r2GE7LNBPidfzU_LAeUNuHFKRB6ycnXR6_WZH5-stmLUG16IgqQdYUJxWcnG3mbpwxaFqZKPwj_qqXXfsU0zpqaR62OaIjTjsdNDaPIfhLG_bG8QqZO7bhR22LP0xVScf8KACSh4CJ6J-cvFABxhPobezk-btv-X1GFWrNbDHL1gCtXPBoB9LFWS5_rVPQx7lx0KbpsQ4
        - kind: bookmark
          row_index: 39
          token: BNTQr02ybDdT1-igvPZE-as7yaCeeSR88MgtnIAN0mXCXHcmNuLr6DrWRZLTnXSPldlRSdsiWtDpnHjd0eH9Qybq-FVpLPaUsVZY4yytd18rVwCOhxQbGfQHNLRF2wZXEDrASZDo78dL1qFp-4zVIof9ItD-BrV2aGTK_Q52huFrViIWOQf7df60CyCHOEpL2LZuIINZBK9VVZngSVuH9qc6jL2Wof7cpHMLIxHeiBIGkTRvdbXlIcjGXQtNctEHZdBxylmiFhM9e6tlPFXar0emesJybyD9zmtflM9gV4njVfyldA1Sp8uhRWrFOCExNtLXuKtRyOL5nAaEQpxKuF70EQ48mBxgE5j6zA_O2yzmluIIYQoNC7Fm3Yyr-i5jUES8HRQw9Ra5Ew9ynSPbobYzcIswsh4sNEC2RbrJzYUg
        - kind: next
          row_index: 82
          token: BNTQJ48MdBf-FWX8AvrnlKgrYvzs1c6ijHtbT7i9ev7lWsWYegUtLg1K5J1hoFIRbOL9l9g0D_KSA_7BcbRLgGYVVXJd8Q0S559G6mWeheu7RnM4KJw20GOgWvYKzwJ4tJ9VzRnknimjigUmgOk-mhM7xdD8zQLm3_KpFHOxOg-ponTTjZxfWOIKqxZD52QULV66LSJctqnC3ddpexyqXu_WbWhpfjrnDfgiE6kIceOR1Ff959fWDn9GKARfeWcDgEJM94AxTIF2L_hHw1K1WlebhH8w
    - query: otter heron custodian:bob
      order: interleave
      rows: R524T9bmgunJi031QvMz5X1r42YfsFsBOuDK8jk-zWlNDF4DuD5118R--7K4gPbRU6PDYX_Tx1G-FfNXqqzy0nYJdMhV3_x3DbYRIBd86gONBqEtcfNAW9fUGbq_fDUkwck1xH2brGKkkKXzKKFCJLdX45GF8Bqagn9ltEurz7Ay42WM9loWomJZaHuT4bXMlOh9AZgQ_sNXfs_62t
      tokens:
        - kind: next
          row_index: 4
          token: BNTQKmMDwdGph1Ok-qklsSJFkKUi1dw0UXpIGF2gkHqjjG2GrDB77W0ZVOmVJlOsdHQAMrAkqu-t7Ll396-D5-ik7HecuBHeOqGBqeAasa4b0D24f9S47tP9NIj9YNAkhvNoYGtL8TQOakQExtrDWQTvxHd0hBXx_33nu_CU8Si2fcjilsYDeCf92U5d0e7TU34tvjU5mq44Ly99qPV4rDfETNBZ9UAUUIA9-S069m8qK7Dp28keQ6-i2g1CDO89g1raBHOmhb6xSZoESpTCvyGIBuqPjJ1G53Lp-R70E5PBAw
        - kind: bookmark
          row_index: 42
          token: BNTQH5wmCnNahdhE2WI2aJ3Wz1Ewxj-O1n-ZjDn5K-c8Uw3Q402OM3DIzNakmsYy_NWCwpHKlL31htCzK0pIQTSajKfza7nae5KzMK7hjL8ljRV1tlBRRvtZ4CHR1EgpPEbCKdbHr2hdTbat-ZVOJZ9GA_wwGpGZczn6hAYf-PLBSujJN3AXcs7DPrBDPPHIWuNDutCXPQSM89FoW7_bf85Us2vT-Oz2z1Op6EjF1vSG9oOaIBDZL1cTuExtS3dR3zrBDq9wib9HyVYwdBDfi_CrdKHonn89Qm0OQlIQJuLMariAdZ2k-qf59mdWTkH9QArryq0CebLY9VZJ3tvg_NryFQq4ZwO7AIMUFjLjZFcA8CtyzAcjyiI6F0-N4OSYCrWCoVSGbwg
        - kind: next
          row_index: 87
          token: BNTQS6nL5Bv25Kk1hXAazfegOR7rMQjQc2QY1QLptzJ6_ltWQrBa54LalUwoYUUNdz4OQ4Vw4SuL6iAZJzqsUNKqDDzjkMB-GyN_LcngWarHO3hnF99WOtw0cRiAf_jd0T5rz25KNbA8sJH14UFGmugVulj9_G-IDHavRw0im0am9tk8lYej2hXwaLu0qYLLv3q7wtu-dIKtPfKa5sWlY2_lHM4ZPv_AbNx-jzasHhAj5bMRZ-_oanzAR0VWXgPdK2G1A_9Jcx-HEGHbKrM4pQ8Lje9EzQGruEkAZhfuqTYde27T29PpAJ_2
    - query: otter heron custodian:bob
      order: interleave
      sources: [opaque]
      rows: bmqqzy0nYJdMhV3_x3DbYRIBd86gONBqEtcfNAW9fUuT_sNXfs_62t
      tokens:
        - kind: next
          row_index: 4
          token: BNTQKUP5ygqcDq1iEmGhNgt2I8BWvpKpt1UGQcKsxgZriRJFoDCOK8Xo39Kdpknm5-bISGA3dkNJxR9sRnnY8hXnuYGULGw45xtSZaOy0DeRe5D39z0WZTXeA9y0KT1-VjaINX0_O7dzGKeIj0GBas-FvT1sq5g
        - kind: bookmark
          row_index: 10
          token: BNTQaxw4hmu-OYAQyee2Ppn9L2U8gNPAEMiWELyaCEpmT4374HGnhVt__H_6ZKkJQUNh4iGvSS3jxZXf4-enzRBiht54JsFGMBg5MZH1AL_rAsnktNSC_XPKHW_gmmsLZ73iHNDWV-U05RWUHhvE7as6nqwBGe6_dgrBxbahbJXCwpS_xbK4sp5x-FPKM4qnmooBryQCDPVR7VSY849zhqeJdetb_x2iEFoYSZHPmHtXDqxE
        - kind: next
          row_index: 22
          token: BNTQibMzxejGOGViOsWE6CVc8emCFg8DdE8dHqAfylIm8H2DMnwVCdTm5LYFwjOQ4Rh5n1N5bc2maM4J1GLy8MNwdeyyIH0qRl9T5P5d7cESsyeJWeeZ1VYy4Y8MA13LC25OjsC0neF8HOY-Na3MxxvO1hpcRSw
    - query: otter heron custodian:bob
      order: interleave
      sources: [offset]
      rows: T9DF4DuD5118R--7K4gPbRU6PDYX_Tx1G-FfNXomJZaH
      tokens:
        - kind: next
          row_index: 4
          token: BNTQ5EUFrytLGfm08CbcG9xA-_sZUJOb9R_m9b0VzVhfd0fCNY996AdNhj3nO22EH6e4bOSP_WAT2LlBM8jj9zR9TFpl_M6dDDjL62ZZK6lZSvmtX6z7orpYyioP5PuvSjKMB-G6XegEh46WGg7kSJYhbA94LJ_6Xos6
        - kind: bookmark
          row_index: 8
          token: BNTQmRoPXSGGIpxFbR-9zotyDEyS6b2WjnvAXHNkPSZ-XlTdskkL83XuWzXDV3XKzpq3FBjnIplEf9oc5oORXcfmge6SaLxHZWzHP-PSZ8lXimkDqC6P-Vu5ma5N4ONCQC0WkQXkpFokNnMBHB0J0tFW7Onklpw6_qIk29TzUOvIcKn3Svr2RkAQ8Qd-hAYl-wccf8U1xQ1VJtExsspHVRkAF96gWRu-39b-QXmxltPtZj9L5_iM5KI
        - kind: next
          row_index: 18
          token: BNTQ84vZU5xOyG8BDIVSmOKuzhwMJaSv4g52ey3gwtQEdD0HDwAV3X9Ifj5qQHJlxPQr8giXIgXRX8dlJpUlalCd0_bX3uGqn6eJDyZ0uCx1gUo0k5JliRs8ZC_sDr0PekxceK6xsOruQlL9hLwtDKpFLwHOm-vI
    - query: otter heron custodian:bob
      order: interleave
      sources: [keyset]
      rows: 24OuDK8jk-zWlNXzKKFCJLdX45GF8Bqagn9ltEurz7Ay42WM9loWgQ
      tokens:
        - kind: next
          row_index: 4
          token: BNTQ5o-gHNqEZ4925Bc13xioUD132QT1NlQr8ttUCelUt45JgK6Uz2osuCgZH2lLfZbcA_Mo8hPppRAjk2GWHYfmtLL8Xk7S-ML4hlcy7QFzbLUVemSOTZrmLKajHLPNs77kLWULtbj42NGo-L5acKXDD7ZZ1Q
        - kind: bookmark
          row_index: 10
          token: BNTQaY9dyFkYHA_cCJMvk-0n-lVmWqT6yzKMsZREXRJ_AaaiKToZANL9Di5tgQvHbqH1cGJQhKFeN4lHJotmCwbp-WpuAuil2iARHSj7vouBUjpvn239ycxQpIpmjkbb0nLMvAPBXcYRP6srTg-NklD666oaSxu6izKnjkGOTEm4fPmf5aEYwtq3bbC7n8LziOduFxnyoj1jBej9JzF5Okk6WPypGSR7Cy6VngEr68kp-iDhPrkF
        - kind: next
          row_index: 22
          token: BNTQCh5eutzYLGLKs0IXidhwbd57stpqdSuaYVkqgnF75aRE2hfSwAS-dTrLJVCoM-DSY_-pIqGo0wsB2V9DScBYAjfQRysSJ5sjzqexYV9LDDLtfDvwzK9J8ZexZOAUclcRP9lk2yZbB3uqG1ZZLS3cWqUVtIJ5
    - query: otter heron custodian:bob
      order: interleave
      sources: [inexact]
      rows: R5gunJi031QvMz5X1r42YfsFsBGbq_fDUkwck1xH2brGKkkK4bXMlOh9AZ
      tokens:
        - kind: next
          row_index: 4
          token: BNTQkiiO8dIVtkQUTPTFJ5TgRgn8PZgxrQtLfzBtmV_nDxcfbxD75lx76H-YWSzVhWTvFAKlseHIKsbYrPKLyVMPtA7hz89cyRd2NBpquLAQEkx8fxWs3QUusafAmoilD19lO_Cs31Z6GNRniV8rdvBvk43MyTl0Mg6i5fo
        - kind: bookmark
          row_index: 11
          token: BNTQ1PdON10ArVz-LNWCtg5JnPA-cLcfbMLaziL2noGK_0HrtWaX4KAuuc-3mnkexLnWI1XsunJwn3IRjYBjQxsG6OmbgaVgsdKNOu7BKr2Mwbp7-S9LlfI2BKrLGnvYuKCLWgbX1PJxXcPBsXcZOfTdEtDUGSi2SSDN1BkwsbZ-OcRpoCBdg7KM7JPWL_okHzYR8bkarXhvlMfb6O7Xv9FtsA2mS-bxM1JDInRthqyNEqcu9hm5c_c
        - kind: next
          row_index: 24
          token: BNTQaOZ7FApqclfgUbisuXjQ2UiO_OpSrAblL28PlbaV9dED5VraiUuraRbYEUh4X3UleL2AzKtPNiArWMBqAjmRFQZE9vYFo2KAzZmI_ZO4axlJ8c53wFpGTIn8_a6OVbmdJeMQOJ5R2XzT0mF_PHYRdvxbtRDs_D-_W98sTA
