token_key: fsk1.1L-7TTzBNbzOcjFcJdpd4Hd4qVxD4hpyC5h4Df8BhG4
config: '{"auth":{"mode":"none"},"listen":"127.0.0.1:8080","sources":[{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"opaque","sortable":true,"type":"native","url":"http://source-0.invalid:80"},{"cursor_type":"offset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_page_size":1000,"name":"offset","sortable":true,"type":"native","url":"http://source-1.invalid:80"},{"cursor_type":"keyset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"keyset","sortable":true,"type":"native","url":"http://source-2.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"inexact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"inexact","ordered_by":"-time","sortable":true,"type":"native","url":"http://source-3.invalid:80"}],"token_key_file":"token.keys"}'
walks:
    - query: zebra
      order: interleave
      rows: 70WB749nTTZGSYORzDD7eI0tYWNHwz0DLLZb3CnmLlY1bYzKgM-a-XG5L_ogc81AT6d9cX8FA5JiYhYLBOT4pibhO1oMKHDPkGZJyXwCc9e20zHXYVgee7XeQOPMzol3MAQBrCV0Ecp7KXQny7lsYvwln9tcMQLp2KlUpvTnQAuspM7jemTGbRGT9adBIBryfOHY-N
      tokens:
        - kind: next
          row_index: 4
          token: BBHIHqndeh9iWYeI_2URt5H1mgFSzB9Hn35PTH_HoH1_4OSHefahNPS4xPG9Bz3hakpeEuqOg9rpLxLHDlwG8pSvnbS1Ds-wyn91MR3FrSNoabYzc66A8gs2iOrqVNh1QZLWJYcT1a8e6iPDdPWNeOi2u0bn5T-104uIDOmOoV9WGXfjLSdKwg6PllGI76b37EjVuMlGdBWnxYRq4PORUeoU-9vcauEkvZISJLwNfwzZDbeYErCxHjbDxPCYEBu_gkXT_NtUu3xNJvUUZJgV
        - kind: bookmark
          row_index: 39
          token: BBHI7xgHekmAh4qa3eAO5zRp6E6tHIT-E_zLOQRKRy7pP6lyBYMLwbQRmt_T5r9ZCaNUVlV7HAwfWAcE9RI9vkm4ETerCABiCTC6a18PdsFnlFsaM1NWo7pzEAB3SIQLEHPwl2cFCCyfwiZax8zILa7IlQUSia_-4OYtnujKnpOYj-h8FP2QyjUayAmb7WmLrAF_fxn1L7baussKbu7fqVOJZph5y0GlEQdA6Vrz9K5xkVSbhL5mCHFjmafa72QNwYQl9sfjvk6MiM2LCabZ2Okd3sq4laup1PcVOrp9yt7R0b-xpcEwoKaa0OEa3bUiY2WZib-wVRGG-f-JlSoX9O5dJ1RLFiejdvP3QNylKiGyYiYGZ1tDb_TLM1-QzmnIIi316MSELfiUBVttw8BlXZ9XSpNcmmqPRbfnOG7_eYfJ
        - kind: next
          row_index: 82
          token: BBHI2omjBerLJaVSozbqdh9kCXXrZJHh1UzVT0lwSYBUNwUutLJ7C2f2pCAYiE05XO4k-fsVtgdhFT8-UIoehuP9j2IggL0qovcKpuHOxhwNRMjmpg5xihMzHmiriDtM5dwEaCNADeJuU8bDvpAJiEYV9lvyNPOAh8prNwvqkpDmRyJsWybs1FP1xOhX43gRf8-w0-dCDt2mhZZ4bnDKFV4Oww387CS3pWuasvG8cq9D3ax9sQlvYUUjmTVc4Izl3r7MS6-Rm_uRKDy96PukL_Lk0pkg
    - query: otter heron custodian:bob
      order: interleave
      rows: R524T9bmgunJi031QvMz5X1r42YfsFsBOuDK8jk-zWlNDF4DuD5118R--7K4gPbRU6PDYX_Tx1G-FfNXqqzy0nYJdMhV3_x3DbYRIBd86gONBqEtcfNAW9fUGbq_fDUkwck1xH2brGKkkKXzKKFCJLdX45GF8Bqagn9ltEurz7Ay42WM9loWomJZaHuT4bXMlOh9AZgQ_sNXfs_62t
      tokens:
        - kind: next
          row_index: 4
          token: BBHIx8BkNPrq834bYPkNnX2yzrOibr-R72B-W2ohUzb64EgQAB0LmPPtzzXK4M6HZTTyE39SGlKjyrxaq4YFTl-lY-pUO3EHjwlY4rCqSUA-Hd9xE_5FSiS_1X6RYBloN7z6trPTcAMuj1MejbxyLz7z9tXX54BCwb5ShFT1VKKGJ2agUvhfR8D3vCojQDWWNsNp7NdZ5-NFRLbXHJ1Ik12UnuvVzQ2vdNWBfCUgmafrD9ZkN9ErgXYJ-uWOU9IDSYEJJW-m7vC9OcTngkpNzQ4hyAp_-yB1k9vnnLEFpv4OkQ
        - kind: bookmark
          row_index: 42
          token: BBHIYt0I5Z-hPNo9QRoTFQ6-gleKgA-m9GaWaS6kOxWbecBWSBKzWWfvbM9GVGVDTDiKH7Oo3BzJ5gTod_AWJMmUzzuZnM7sy7HwrW1Bj_HudQx5ccBhto8Y8R53w5xY4tGfKfrt3ADYDwDOz6J-ouWHMyL6aRc3Cjl6hMbYY4s0lHTP02jMsKJ3rcuBuwyQHvyhTSxJ_rVXMisDuGrl2nH5F1HTi1v3o6R0dwUpKhkr5ioHLHE7jBKLlpHo-cWixkPglo3nHDDeCRz16OMGU3e51hH1nkBy_x7R6vMyIMwXK4HabOgkBjz5CfBkw3leSCKqYOJbkojf_BH9H7BpysYHRCl31-lT5Vf_rOTLBdV4elm9Qsp6gbaD_bFtIs0wMcI7AN9Lk1c
        - kind: next
          row_index: 87
          token: BBHIFLWWljh3isy83pHnjNH8GUmThO1onAx8Q1hdDKjFX0izU67Q2Qy6OgOeWPcSDeXd8soqU_Y4bj8IMZf9QDRIJK3KykQnd5hnVnFRGtRqU0ZgUYqPRiQmTy2RgdwHqZDw3GK56611VoSfTNpdup625xbAT2vmHYXn9RTnhYrcoEF5_RWtABihsU5mkAjrv-Uai13xs-5emYrKxGuC_4XEtRn_OvrL54g4_JpP9E1bAkIzEr5N6jh5Xwv2GXQU6gsbUC96PWkaHz_NQQj-Nz3X4kBYkaDOKC7F9yrgBYFjOLFl2tWiaGwG
    - query: otter heron custodian:bob
      order: interleave
      sources: [opaque]
      rows: bmqqzy0nYJdMhV3_x3DbYRIBd86gONBqEtcfNAW9fUuT_sNXfs_62t
      tokens:
        - kind: next
          row_index: 4
          token: BBHI8dosxxZpF0eYcZzZ_oxw_lxGR00E1XuV5Pn2BJhSd235uiG8tWuOMx6GuhpfLfiLXefEZ3Rph-wxM3-qLtV94qxBZGoPQlP7gPC1OLBrnWI5Z4hDuWWtT1r-KdYU22wt2LlSpElIXLlOqiFXjuqBak_VWAg
        - kind: bookmark
          row_index: 10
          token: BBHI8O1HCA5aj5K9yHaaNvnxt8-MH55gqmV4VUcOD8UfirDQJ27fr4_BfEO37WeGNPMWjf5tgdruuLWiyIJ8QtG6-5q7bUZG56rQhAz_uVLtmJPOjDYcwLu3bJukUn54wYY-zVj8meafjX5xSmMEvC73u5V-GI7XYnlR3X-Mwc8dUD7C9kHzoCJrS_ImiwXCLtUHTOVQ-bky5KRir8E1ayoocTXE3WDwZSSt_8hHXnpVIh1j
        - kind: next
          row_index: 22
          token: BBHIFHpgj2LDAjzhB8y7CFBLgD2RkGmaWJptI9N2nqRJHxaGs5nmazEJgA2VarUkS91KlwElOEWsASmewW68T8dWR5drE4HtrjYHXIeOUHxrXB7xkndmWILA7JAZbHXGJPiGfOC3l9ZOxCG8aWsXtB3m8m2g53w
    - query: otter heron custodian:bob
      order: interleave
      sources: [offset]
      rows: T9DF4DuD5118R--7K4gPbRU6PDYX_Tx1G-FfNXomJZaH
      tokens:
        - kind: next
          row_index: 4
          token: BBHI11E-2EfMRkXvY9SbxOMKv_xuPYlDMy8Dywrioe6T2qCKw7G8UQ8r31cDlb05iwUy86lO31-3SVR27eXTmpbRL6gVUDaDBy3BhkfkUnsEV9sfVM8jjL07RuQda7063Z96Dv3UN9WQd--2gUkDz17kti59tn469q-b
        - kind: bookmark
          row_index: 8
          token: BBHIYMbcClSJBbXIXk3s9wRuQ-7Ks4LIX_z5Sbe0uyIdNzLYZ-NY7v5B2t49Ij2ahK3nGYK14g_5tTORUDcBF952E0-goYFmYM6HTXWwDqUfYsBJBHvLi-0d0ydw-5nXyI-V5fRWbavkt1DRNDK7f3hBIW3j50Fo7UphZzDq61W-R3-Cjxq91_SimqviUQswuiO0RUB8FwePkWWUSjR_nrB01K_j4Scmp0QocuAJ9uqAWOrSGo5yZI0
        - kind: next
          row_index: 18
          token: BBHIFi1Q_Dq1bipp6gks6MyxAXXysdvar9njiNH3h8dnbuVogdHd31ZhluB18ck5_mEy2EesUqshxMoEi8snhHwcMdBR1S33uh2lT0bIkjGunbfysv1bY3zAHyBCOiVrGV1HNYv3PcmkWqDC4G8NuMB5NH6brcc8
    - query: otter heron custodian:bob
      order: interleave
      sources: [keyset]
      rows: 24OuDK8jk-zWlNXzKKFCJLdX45GF8Bqagn9ltEurz7Ay42WM9loWgQ
      tokens:
        - kind: next
          row_index: 4
          token: BBHIdjoLxnPhBQmDXunuWYJp4nv5kCWavCxzeRtHGqYi1ILtXQGD_TZ0rKADdI1hl4PAy9YZ0ykpuuwYL4SGwPCiSPvIP0iulUJsEr7AOsq2aHK1nhnwnXvoPp0iGpkeMHveDcvHvg-ZyztmOVOglzmxquImSg
        - kind: bookmark
          row_index: 10
          token: BBHILtCvvvVmgICslnTpS3PEpFOXpNAx5Uqfn_lQJeeIFva-njVAfF15nyryM7z-jMD43l5EVSB3-pr5A1ILwHL8GzUPYnRjooDpp65us7cfFHK-6zZNp_TMy5K6Z2Df-Ntxladq41PZQx9v-T6ht6zoSuTKZlnmuly8PsuRDGfvJ9IKBiw5JavEzRT22juvJ1kr2NwITuvOmS-y6w6N1FkdmtbJxbcXC6nTLdZCNEl72H_97b6k
        - kind: next
          row_index: 22
          token: BBHIZrgk9Ou_Vo6GggiuAc1xIOQFzJhKZbpK-t7zgRibp_UlmCzLiwK3HXUxGCL9mcTfltHJf_09ZSp-iVYl_OasUwM217IqWyLl6FJyGqW_v2BykSW9AoS6l7e0mNtQYPqr1GciAxRdBl1pkvQ5TQZFbPDEqG11
    - query: otter heron custodian:bob
      order: interleave
      sources: [inexact]
      rows: R5gunJi031QvMz5X1r42YfsFsBGbq_fDUkwck1xH2brGKkkK4bXMlOh9AZ
      tokens:
        - kind: next
          row_index: 4
          token: BBHIwcI9vezMyWqXe2cEl4hp8Xsn7N8MGx2Nng94i158o0bUus7H5wAvcWsbzj5XpNFoSLbUB_N4vRlV629cFhHuPjPhos9tdELpfhqluCccUCQ52z7UNlKj8CHlPoblqxE4iEYcT1yBiIDWpmcEetfNTcfYxPkYiUE68Kc
        - kind: bookmark
          row_index: 11
          token: BBHI8FWSivwhXFT61CGJXF34UfnwRhdWZkAf7mXPXWzRoehvdTWPLVVJsS1n9FqB-lEuIY8VOI-mIJvcSHz9fLmn54HVc3vZ1HP_TWbdBN6_b0xKfI15JWH3Rx4z1i32noviFx_nabrzXWgodRHnIURD95fCSfNVwHLgDfE3qdnezAeDPnsPmI692RgjLlen3rC8jhunNgxkZbcx7jsTuvsPTHTU_0htzJUWhyJHaZ5YAWYtcwgA1Mo
        - kind: next
          row_index: 24
          token: BBHIVsPDCf51aFCrB-OEomlLUWaNDlb3YAgQjLllUOKI5-7onykWFf6rdt_Ao5Ooy5S67b2xR3D0NEvtAG3bXv0uJwXatNr9M4zYIqaantUI9OK8mOGIwiHVNtZPJFAKG5jFAiIZdxPMgwUaeibNErCB5LLdJb39SV9pDduyRg
