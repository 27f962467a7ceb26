token_key: fsk1.lR5vEdlDdU49c1jJQc6bjf-K9-hAaNlDORTQ1a3SQQY
config: '{"auth":{"mode":"none"},"listen":"127.0.0.1:8080","sources":[{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"opaque","sortable":true,"type":"native","url":"http://source-0.invalid:80"},{"cursor_type":"offset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_page_size":1000,"name":"offset","sortable":true,"type":"native","url":"http://source-1.invalid:80"},{"cursor_type":"keyset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"keyset","sortable":true,"type":"native","url":"http://source-2.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"inexact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"inexact","ordered_by":"-time","sortable":true,"type":"native","url":"http://source-3.invalid:80"}],"token_key_file":"token.keys"}'
walks:
    - query: zebra
      order: interleave
      rows: 70WB749nTTZGSYORzDD7eI0tYWNHwz0DLLZb3CnmLlY1bYzKgM-a-XG5L_ogc81AT6d9cX8FA5JiYhYLBOT4pibhO1oMKHDPkGZJyXwCc9e20zHXYVgee7XeQOPMzol3MAQBrCV0Ecp7KXQny7lsYvwln9tcMQLp2KlUpvTnQAuspM7jemTGbRGT9adBIBryfOHY-N
      tokens:
        - kind: next
          row_index: 4
          token: BCWX45aMEvdmBXyTPjMdgqmoz78MRNX9yaU5AXNXDtshlCS9ipQdRjdKBu_5s1EAlq1x8DITHc7d_2dv6CUmsVYWOh6PxbCuVVoIx1GJgrxpVhfO9OWYtGVrs9FfJuglysGJTL3fW1EffUSO7w6Q2vRfpZ_jAIFgcaJ392zrMaBVzREr5srAxkZoHnUd2MP6WbyrjB5RqPpGvyBv8QSqGUbIY2WV3EfAPyLHPwVT_eW_8IGu3n2gh0JA6XZbWu2NJtgrE2eNQomAvPDnqlws
        - kind: bookmark
          row_index: 39
          token: BCWXhVeZW0eQ_w6izb__4LHVZaRWBGtVBJlb0ExVMEEm1b10UfQ8veB3DLxOIs4exCqz6sFHEvTSgKwDGs0cLqb8BnLLAp52AMGE3u0WWFQXfuzqePhGtI4XYHQhGSmoX7LQ_hKO4vGdH_bobFwF9oLyKFd7ihe0b9Te2Owf2HN2jmxQ_SlsVFrORUAcw91e8KlotIj9yWSYEixz1WLX1wFeNLOARn7Oq2Ku_oD-5NHDrurxpZTCY6xEmotuBgF2iZPPf_pmDcw4Jl5NfAZXshCMN2u9VQ1DIuWWo_2zxLarFjPjCNRkYsQe4V4RDORj7BUe-HoIPa8Wq7Xeo5tLHa1_yH2TxYAgHRs-r4FSp4L4wv7EakM2Q4GtELpmBxBT_lDcGonrRYNE8wCvqydCQTI-fax4InkkWjlxkFdgMtBc
        - kind: next
          row_index: 82
          token: BCWXxYLHWNRZsOEK-kHyELi64i45K4t63JDxR-8Ee3FV5F0gZeX-KScU2XuVqAaGGlrXhuwbECPLkCtu5oiJWdCHCEjVcanZBKvAmbndEvEJnQCELG2YCnQR26egMgAg-5c8zmj7WS-ZZAA-gzyMc41Mqm3MINIeon8EkoyZSptPD8foE7cn3ZeLuaXqoCyRBcrCIsYl0K0tmERQM6dLEHXpj-RwgNos5TSYjFAsatssdFWH4upv-XYJRrh09MqYoaZiwNWq-WQ80V8tiYKmLyqgZFvb
    - query: otter heron custodian:bob
      order: interleave
      rows: R524T9bmgunJi031QvMz5X1r42YfsFsBOuDK8jk-zWlNDF4DuD5118R--7K4gPbRU6PDYX_Tx1G-FfNXqqzy0nYJdMhV3_x3DbYRIBd86gONBqEtcfNAW9fUGbq_fDUkwck1xH2brGKkkKXzKKFCJLdX45GF8Bqagn9ltEurz7Ay42WM9loWomJZaHuT4bXMlOh9AZgQ_sNXfs_62t
      tokens:
        - kind: next
          row_index: 4
          token: BCWXAZi6HuCN_8g30eagfrxX_-7dsDIOG7Ma4QoRraHTmW00bN3OoJhUHY5tv5tDPPj6y4-uj_nh_ArRkzFTnwIHtbMYqe6SWiyX_Dkq-qd1bOdCu9NLa3k-aAWEkFSOPUnWlUUb_okKd-lD6yRg5eKh12DuLBsWY3ZStjsRJRtQCph5k5tV3R4qVug4WyBT8mpbR-EZ1f_pHu-dVd3GHe7YRsQG66p-ez7ZcAs4eRXJ187pGmOTYsOJlybsFcY8P7JCFNR0EnlELtZ02yN_TBYxh2a7UfgHIVHms0V5E-DRqw
        - kind: bookmark
          row_index: 42
          token: BCWXdNN-VHdvnVsrli7xEJIH48sJes9JV1sPVo84rafvTyRCZtdOJf0Xv2jjnp9oohp9JuuIc7DPLar_-0DBq_GUKhf0GXqBCLJUSyuLXCgfQkWebCYYjvzVecxRZJ5b8MsQooVS3PxMJ1e3jrE9wIDoY05_9Br_qCLAj2QN6chAqLiUj024cQ3zmK1zpF1NLUxk7XwLWt5yKndsyRy30JGgEQs7aw2IPJ7h4z8JbcM2G8DJIYhJP83QursR2Hmn5Rrlk7mVnVuXmbeR2-pPytlHF_5Hum1nfCi3S3JZWJP5dv3WsTMmObVXj7Zb-baiKN7xrPeH7O-Hvo2H-X4ziNRobkuSREjjVZ0nb1co5x3_XNhn5-T_NLMNexTvpAO4-05MVu4TSx4
        - kind: next
          row_index: 87
          token: BCWXs50V7tgFLgBiG65czD4RlfZYhYzLvcymuM_ThlkzrlEwdKNS2k6LtIIz9xiuKdglEl01CZ9GEH40RlQp3yHsoNgPTMFO-FRe6VyHC3nBEzQSzOjlrl0g1LGPXI1hHwv3RjBO_nDE31NJ3zIyfLOupzyNddbYE4GjtgPsuOUe7E_fpzQfTDZcFxz3O1xuMf1kKTU7AwF2bI9qUoLg7rVVHqBw0HEUlnENtianOxlOcQJnXpZmV3s-5-QhsHuXecalzyzqiNJ6zU3FUKc2KmUGpXoF7z3Wpo059-qJUgUJJHkyv42vB_yA
    - query: otter heron custodian:bob
      order: interleave
      sources: [opaque]
      rows: bmqqzy0nYJdMhV3_x3DbYRIBd86gONBqEtcfNAW9fUuT_sNXfs_62t
      tokens:
        - kind: next
          row_index: 4
          token: BCWX36OgmQyMI4sYbF1cYgd3tpf9c2IrMf-EQhy9lc5kXOf-bvwkTK2bL328ovY6HRkeRialyigdWpB4OIfertr-6E9jn3bABibvO_Mv7Kow-9lWZQ6FqGiGivZGX7cth1U_fPYCT9Syp1MhHu91p7CpeM7o59A
        - kind: bookmark
          row_index: 10
          token: BCWXVNyB4QOpwhjUdXxh-hvPk56IfKKTbVhKfvFFzBcivwob5kIGgaz9GrWkq_RQxoELYnrExwdac-ATbTMk-32YpANx_7eDSwQnsNXwDqyE3tRLUGnRTXT3KEBzdENZg4pnOpG9d5yABRBJZPxILh1jHcckBU_XEwqFMh1wipp-i9AkyExB2LgOMnzZxkXtSFCwW-i0fjHW6tomv0Aqe3FoPILArhK0Oz3PmluG3yr2wkRu
        - kind: next
          row_index: 22
          token: BCWX--ECNNLBdhstC-zbkrhGeejj5PjYfVqLpLqO1mUBjqMqG1STTrcfDcD6G4s1BBTSfrtqtluZZLucgfD4Tiu6LT2qiQyVuvtadaWv_p2JfaNeDf2EYa590poi1EqXSlj-qQZtVndZw9S502XVc-_Y8j183EE
    - query: otter heron custodian:bob
      order: interleave
      sources: [offset]
      rows: T9DF4DuD5118R--7K4gPbRU6PDYX_Tx1G-FfNXomJZaH
      tokens:
        - kind: next
          row_index: 4
          token: BCWXjuOgBR88EF3Q3NizC-wjqyVqqLyjdZUf4VW5mutLgPz37QuHwWzQljYzL-Ls40avNjAiIYVtz0Ste7mtMyRDUZ-FrbUbLYaFvc7Oj-NS7AtGQOrCoTZ8cb9ZVvkTxNdzw0X4Zu8HfeMWxGaVLDpRalpIUZ9FhKzR
        - kind: bookmark
          row_index: 8
          token: BCWXxJnIqFMgjZuYbDJt9DKQ7hx5kJvSn2ZYRMqmlCO5smSfcqTGbhI1MeO8HKxKF1xTyazLZ8RKrUWHWkaMQZPegE0-r6476NwSuX6Rzn_nru6OprCTrDzOjeJBC9jLpq7816SDV7-MlASPn6GrefMWokVNfUMaM2qdaz8GtVrnUgitmql4Ya-7Jau6pEJ5EAS8jAuyE4l8sRU7e4Uiq0c6CMZS4M-Z2DZ4QdJTbj40xMQ0TqkYDzQ
        - kind: next
          row_index: 18
          token: BCWXQ4-gIGsJiNMMHP2bh0-ICPzTTWClHeCOuVuOtGqPWsf01n_oUKZ_-i6kvUwE37ngyzADUP4dAPKfAPuNKGh0UOClQ8TgvHfuDaCkJI9ufbe90WP_-LG1iZwVyiU0GyU93XFxguHexxW6wtKLiSBQqW5EjdDG
    - query: otter heron custodian:bob
      order: interleave
      sources: [keyset]
      rows: 24OuDK8jk-zWlNXzKKFCJLdX45GF8Bqagn9ltEurz7Ay42WM9loWgQ
      tokens:
        - kind: next
          row_index: 4
          token: BCWXP7G8vUcGZuNBqW7H0jRwMkbV-chknXrhXM5npckj27JW22-4xD-skJwiPbb7Qh6z5g9nUmU8aTkfbAg9CptwGW9uORHjn3-VDP2xDL9jOAnbcB2J02UXCNiH0JcKhSAIVPOc5j_Aug1HJOyCSFIhN_5V6A
        - kind: bookmark
          row_index: 10
          token: BCWXJzF5LVO78rjvTvRz8d0W02QFC6ZaQuCWK49QQ1OvlPFc6jrtmdQEACEfVqzOfrcPwMSnzjOqf_-E5FDjC5SkpPyBT9_QSC09tMGEcoJCPbeL4ZUimwJG4ypKy_HYnrpH6VNLtdSpk1eWQ44aVfgSwHQlJWhj5QfB0ETiiBoGG9r-1ACsV0jIg6Wy6fB0oun8r_eyQgUkUJnpfox2dQshg9XnS0oTLBZyzBtvz0_LJ3Ef6ut2
        - kind: next
          row_index: 22
          token: BCWXPWDSF-Pe6dGyJqDmT2eXQqQOt4lSvWOJMW0sUOcVbKb7q9lsnZgooEDJm9XKhlbyfmjP6-0_x2K1SsAe7zsNKcBb9fztirLRjFBfiLAxkaR4qCvq0UA0EVTp9sL9EgS_KiI3a5ACIETjya62GtTcpoKWB2rG
    - query: otter heron custodian:bob
      order: interleave
      sources: [inexact]
      rows: R5gunJi031QvMz5X1r42YfsFsBGbq_fDUkwck1xH2brGKkkK4bXMlOh9AZ
      tokens:
        - kind: next
          row_index: 4
          token: BCWXA8OqCUL9Ti-_SXPrN10tFHisY1VDFJfx1rNrG7ChOCd9enIG0iV-xiDkVAy5kQ8foCS47tGnOqilK2C3dnvc6uKvrXcRGNEiv_9RFKNDAy4QOeZ6iyqI1_a4pRCWEXMsRuWFJBIUJeAdm9dqT5vRfrdVsY4CKSxh7rc
        - kind: bookmark
          row_index: 11
          token: BCWXpQ3U08NmXodbCsPeC0n0H8vIt9Nv8hdFY3Hjr9oY1CS9Uk6UIPMklfrSaQ81zy5YisRP6-Ep3Cix1noRoF2dvJWViYh7BolqhfMlWHv9A-jGOMeBqoV-S6tLEzN0wyWp-AkjJj2VNp2NWoUytlK4-LGKbUf3bXJketR3Gx_0QIdkGYlTSRbKl60NJjueVbckVzBpIwhRiu9FmBDjjbLmUtbAjWlRj18ci86Ux45o6Twgv4bxfQM
        - kind: next
          row_index: 24
          token: BCWXGwsllig8GwqplnlBx54GY2gohkeo_ikiszRP9PFt4dtCJeK_0XiD_6cxqKf64x4mQh5-B1KVbpNsCA5cI5QZKVsqznctfddPGdfeD4wXjmdQbTksFyGnhAwykwoueaBQNF8zEFJHf5XxmIJnP6vY8YaewLfwQnuP0-aJZQ
