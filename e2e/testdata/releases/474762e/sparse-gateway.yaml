token_key: fsk1.2g4557L71WLNkGjlEVeICtykI2xzFv6YQyQwsg0jbt0
config: '{"auth":{"mode":"none"},"listen":"127.0.0.1:8080","sources":[{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"opaque","sortable":true,"type":"native","url":"http://source-0.invalid:80"},{"cursor_type":"offset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_page_size":1000,"name":"offset","sortable":true,"type":"native","url":"http://source-1.invalid:80"},{"cursor_type":"keyset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"keyset","sortable":true,"type":"native","url":"http://source-2.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"inexact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"inexact","sortable":true,"type":"native","url":"http://source-3.invalid:80"}],"token_key_file":"token.keys"}'
gateway_config: '{"auth":{"mode":"none"},"listen":"127.0.0.1:8080","sources":[{"fields":{"custodian":{"type":"keyword"},"mailbox":{"type":"keyword"},"subject":{"type":"text"},"text":{"type":"text"},"time":{"type":"time"},"to":{"type":"keyword"}},"max_connections":3,"max_cursor_bytes":47,"max_row_bytes":1048576,"name":"inexact","sortable":true,"type":"gateway","url":"http://gateway.invalid/inexact","warm_connections":0},{"fields":{"amount":{"type":"number"},"custodian":{"type":"keyword"},"format":{"type":"keyword"},"text":{"type":"text"},"time":{"type":"time"},"title":{"type":"text"}},"max_connections":3,"max_cursor_bytes":21,"max_row_bytes":1048576,"name":"keyset","sortable":true,"type":"gateway","url":"http://gateway.invalid/keyset","warm_connections":0},{"fields":{"amount":{"type":"number"},"custodian":{"type":"keyword"},"status":{"type":"keyword"},"text":{"type":"text"},"time":{"type":"time"},"title":{"type":"text"}},"max_connections":3,"max_cursor_bytes":24,"max_row_bytes":1048576,"name":"offset","sortable":true,"type":"gateway","url":"http://gateway.invalid/offset","warm_connections":0},{"fields":{"custodian":{"type":"keyword"},"mailbox":{"type":"keyword"},"subject":{"type":"text"},"text":{"type":"text"},"time":{"type":"time"},"to":{"type":"keyword"}},"max_connections":3,"max_cursor_bytes":47,"max_row_bytes":1048576,"name":"opaque","sortable":true,"type":"gateway","url":"http://gateway.invalid/opaque","warm_connections":0}],"token_key_file":"token.keys"}'
walks:
    - query: zebra
      order: interleave
      rows: 70WB749nTTZGSYOR-a-XG5zDD7eILLZb0tYWNH3CnmLlJiYhYLbhO1wz0DY1bYzKcX8Fe2l3MAL_ogc8A5pi0zoMKHDPYVgee7XeQOEcgM1AT6d9BOT4Qnwln9tcTnHXQBrCV0y7MQLp2KQAp7lsYvlUuspM7jIBHYkGZJyXwCc9PMzoKXpvGT9adBemTGbRryfO-N
      tokens:
        - kind: next
          row_index: 4
          token: Aalxtc0SAxbKg20fsHRjsOF-LW4NdPZQbGhYbjJbXQEsNb_rM-Ja9Kxv2Cf6hUWWZ-HNLntCv3sX05Fg8P8Qm0U2xD2RiwDmKkK_Uub4b3Q8ZadXSByUYTOB9FNDzrxnFZrq3QmxLjqkf_8y9jSon-zjxxtn4faEwfq8cOC8eMdPuAjyKhPnEbvr7rw5nqhVeP5WJtwtpROilH7G3XyTDPZ7ubYWcVc-7kv7z5x6WVJGqH7bqP6BEfcudbmFUTbVXqv2TEU1XVXFtdKUlBRItBiMkjXSyXkgKwA6eqnz4iMUmLr2A3VYGnsyC7hBqnv8j28ShRr0K3pwCWWiYV7JHwSQX8JEIG7HYpgWIHmj__O-X3Fk78XxczuNnfhykdEow8wBA5s3S6v7ciJ9jAj6IzxATRhsd8cbmsd6eZu0MxeJBYAaeRYJj-PkdKBN3kcdtGLBMMrqSWWLX3ju3Sk5zw6AvycjYIv01yi6x_frFv2ZRN4l
        - kind: bookmark
          row_index: 39
          token: AalxfAMi4h5647a6oVHHYvk6WDRf2y-Z1yduO_xv7UPCJRrjcsEfuGA3sBEDUMlCP08fWUiIx95NUUcNN8LeAn1f5VakPQ4hPr06Jn3mRAkY4HFLn3YAtoikoi9KfFY34KSf_xu59VZv5va6g4ZvN4NHRRPgVsHv4ocmiIt4oEWQ24j7lCVgbM-KSZBqxjMi4afHVRFeG_tesJKBwi_-y3x2KJv7zoXzYo37v4X5BUgkcXWqvVBRxV5dI3U_0fiwqe9984ItRc1q_CAlsJZxcoekR7G98U91JZS2yTPM9tFvzlgwNy6kUhsOOyM4x8fYtR1IqVS_9djBMNODMQj56KtJRv0r2_zwUHd5uskHLWcyw2NP4MUG1EaA128AFIg2hP0g7TG4ymK-K9xV_PGUnAWHKFxbD0NBiDwXdldsVUfamT1G3K7ahXZAnEBCu8z1CVec3-Ie2DgGYusnza4MoXCcDBChp12f7pmheET8ajetX0ehYpGtWc3bdn98hET_sSwCjPKzabQdiYhaCaK3U9Un44-o6JIHlFSImEGdWdU
        - kind: next
          row_index: 82
          token: Aalx68M8WM-jNsKW24_twHVyuWqu9e09y7yRG67l-3wERGuc3Y9hvItH_AK3dXsSmwTgB4EcJwxujGJfUE3FDrl6DpQu1YS2ag-OFdWDT6enGxwwLIgVa568Xm7iyyOPanlyAmmkP4ErArdUbaivRJgOw6WXrEUEs1AER_jge8Qj7GbuQTiKBfo_FsRT-arqsdFImTNgsk1lR4QC7njs0a2nHb5SUOMM2KS-AX1wxEdLs_q2bPS3rtmZ9wv3fC_fQil4mTl8MvE2MOb8pRybO4Rx2sVW2d6kuxB_13j9aAOnKf1KEW3hhkGxX3LLcbiVzA23xZCQEHskXs1s83FnLJN0mA2SKNX1qrh0uzHlVQmFVWtLLk102-sv2tuNJUldKLJtvLyux4AnH_tVhvYKgT2BgeOfCT0CCRA8Dn6mbSot0060V9hsa4WZLyOqDjTQzerLkVpU6Xf2nA0Bzm1QpdVaCrltiGUaUyURQ0VTIWUT6lpoL0c0Et4PSlOLbdEMvo8E
    - query: otter heron custodian:bob
      order: interleave
      rows: R524T9bmgunJi031QvMz5X1r42YfsFsBGbOuDK8jk-zWlNXzKKFCJLdX45GF8BDF4DuD5118R--7K4gPbRU6PDYX_Tx1qqzy0nYJdMhV3_x3DbYRIBd8q_fDUkwck1xH2brGKkkK4bXMlOh9AZqagn9ltEurz7Ay42G-FfNXomJZaH6gONBqEtcfNAW9fUuT_sNXfs_62tWM9loWgQ
      tokens:
        - kind: next
          row_index: 4
          token: Aalx0rpFyA-HhCAUx4pA1hS3ZA0pdgG2_0zGKjSxThGxF_Yh9A3y4kBtKTJtE8zEXm0w7oLUmRg1H7EV3cLD089jRTJ_RVUlNMlSaHy76gJsqS0DFRllO47-txNbgWx1Hu-_a2wUDfJQrt_keTL97ETAY2qkhzXfBeqiOPNQvbpHXcei5vV91SvOe7cb6PCTqGfghYKN4PKrQ1iRzYAshc5PBcnsKtpzdYoYfZJFoabAxOQ7tkI6KhkYpE3Dsdk8yuF_WKrTRquotcnWVP5x9ZtDO0aPOeKIibQzoEHBjckQ4sogkH5ervf4KZ9QvYu7fFUtRm2QX1Xh1_tkOflDLj1D2sT4-zKrQr7fiFNvuW55c0l3dkfLzso6rC7AKryi5iJ8vCOr2HGr_q6dYq7Xj7mX-8e3KWgG2Hq_F37cUNRloRJN0xoqSp6Qg2FkMAgj_13ooILbqNJbeZoyJk7Ec8SFRI21mgbWV-eEaU0oyNZopk6IFfTy5PtpdzhGfI9ZOi0nZhZMF-o
        - kind: bookmark
          row_index: 42
          token: Aalx26FvksEemn5iwDLb2gqqFDfvBXAV1njuRGoMPVtbsX50PG-KeDU1kQCyEJ5z-4lYcxcMMFw2QfUlG9HfKsBwetjdZzjZl3qx3aCT86cgHiu5-LRdBDBJ8Au1KUOPmn9J6abBLqbUFbQGMZyeddXVb5XrdQs6xfYhbpq3WhOjWCwgYbuC9HZha5QSpL_qsEI8uHeS-OllFTB_Yj_NLa04FJbEISHgek5hkps9gLgX45-pCFTW67P1hMF0CxY8IXR0yYDSkfm046g0u5mqPJ3zcucpW_BZATSL16Hc_lQfksOzC1bMkfN96PqvKKv_PjahiPWU_GLd8Bl_vLj6yLF0YQp1Bn2ofbYsJcd2NkO4gSFUZrxh284-Qn8n1IadtLTnDWHP9yXYGVmRBVXo0shgLKgO6QH1RVUWPyqJlW-AQjyOa8-Dmlhq46O_2bHeJOFt1zZ3PJU0NuodwtaafXIaf5KgwHLNbBKphu3rrdWru4qYE3262phHUYosy0M3oaaZn9xOTyzkLKq4ZeIZdVEsCVHU332p6wViHsIOUcvMacQ
        - kind: next
          row_index: 87
          token: Aalx-kkoefEqst_KI-3Hy01eDHuXTCCwehVacaI1YnG2OzIBjqDxJNP0yfdRvjwtRmPidmMSY1xby0F4g1SMyHbFFfyRRWQZxnmB527ttNcJkQlc2YlI4Aojlji8xAWVUgqSyl9IxZuCR1Wl_vkrTrdk8LaAHQcxsj3fbqtbvhA05F-BUlwZRYHniXw2950vfzId-Z89y8j5dehaj0W-4xU18aA0F0SOdPwSkcd8me7hr4wOw5cVT3hkPJ8ZZjOy-aAmXzxCqm-uFN1AXTBboTLqmow6T9nDp3vlVRzlwww92VNFKKcU6Nb2KhiYe-_IlX0_sVN_h2wN9wIrOAnVkYSdV2_41yJ7a0yAtxdh2RldfPwFo0JRo0qXPDNVYp_nbP3E8RQ3uxGkq5LjiCALDGyD18m-VshW3cjWXaX1RtOccviUqDjDDDKtUlIB7t_S1yXLTPtORidqIPuYSlOTk1VhGRwy6oZGRxijtZVTl-TTyDo8P8jfV48ljKUWjzAMvQM75A-YU0eLEJ_etIy81z_Y4atxsdaNz0fkXnYZe2INEm6Wj-Ao-i7qpPB5riV3zCMUhLgbzi-TxKItKEbW
    - query: otter heron custodian:bob
      order: interleave
      sources: [opaque]
      rows: bmqqzy0nYJdMhV3_x3DbYRIBd86gONBqEtcfNAW9fUuT_sNXfs_62t
      tokens:
        - kind: next
          row_index: 4
          token: AalxnBRMw03HYFH38gZv_YcMYIFUxwRb8dsvi6n_0thOG3_Ohh90raioQbIJDEyvikCPvu0U4unq4wzwxsHrO88ff2j3LFVZZVUP7Hda39VjK5z3pDq6BjssvqpjRbCzszNIAyJNajps-RWXHb2dTE6Kul3ZPpY06twg9mxwno6cfXBFjDiY9XcL56-FSrzk-eTx4NkboTW_kJF7YEP6OnzTdh632bIq-BTWGg
        - kind: bookmark
          row_index: 10
          token: AalxbvgHdySkCPzmHf8TufxsntavDQEZzTE7AmkeVXLUayFvtM0xj5mlmb3PT_Sw18TH2mQwWfh-RANpZjfTHReaSiflkhEnv2WGANvY1Lc2QmubTkqVwGKkOq6X2DzhNCpdd1SWnO5Q9aN5YhXniWKGppTVPmOeQD3XokCgbJm8vSX9ymKI5B-tSvOUmQ-xkjGW91JNlCel2tnnD24TlMECCosSqyDFNlYTeGX36uLk
        - kind: next
          row_index: 22
          token: AalxcruaLogqjaO5LNqemjNZ5-RvyW5DYVSKlwwKR8atH7_v1EkhWMEoqxMEDh3jUplzjyAJ2mYZNfC_i-puVJSs9bhueThpuOz9lkJWRCGFJCMbKzj26V7zyfcONBfNUZA8bAmXG6wzAArKCsMKCStFalfrKbbor8g8xYnhgOPF6dH6AXZ4vzDWR5-RVwpcITPHlgM4u0s70I3tRlPOe9TmMcjJlkDYMGfzF3dxK9baNPUYMV_DCg
    - query: otter heron custodian:bob
      order: interleave
      sources: [offset]
      rows: T9DF4DuD5118R--7K4gPbRU6PDYX_Tx1G-FfNXomJZaH
      tokens:
        - kind: next
          row_index: 4
          token: AalxYdZj9rL8Ovh4G1YZNGUqPvz_vXplD-iMQZKejLiBIL6cXmQ3zbopffri4hZJWJeM9DH6_7S2_dLR5XvIaPm1wlGFz0kr7Vhj1jDWAmZzCZKVuqx9iR7UGwyVbP_CUr9qPzKdMZSOKVTaxqyuYuyvBSNlPKnhlLWD3bh900f1rUedx4_9EWpyju5zjU--6gI
        - kind: bookmark
          row_index: 8
          token: Aalx0_VaPBd0KY9PG4FLaFNq1VvxJ4GcpA_3BIUFgWzr56Q0kHnTjHuHn0MGu40JdFYLxEVOzlYY1lZzsc2xl2zWCLlIlyTMMMI5xE6hSVcnWv98DKqUFX2-1SU1OjsK0Uaq0htbc6jXxmNK38gEhtYfGykErYA-vsOiDE20n9cU7UPdK_9QJd_sNKveoIdPQPf73rQ
        - kind: next
          row_index: 18
          token: AalxyLMkOlNpeHEnVnhXbo6nxUWQz1Pf56tNm5P7IF9uvNum5nmxwJf5xYxXfv40TpKEJBOvE6aqQTjdGyfgRczv4H9Zdx-9fgDl8_I_md9Ta-3i1f7gQaTIaXTLfuDYU242pt7ky2PBWSKkzIZJp9Ikj4PdKBMV7PV-xgjUk0KgZvtPadme9nnHOJUalPcW3ao_9sAfjohr
    - query: otter heron custodian:bob
      order: interleave
      sources: [keyset]
      rows: 24OuDK8jk-zWlNXzKKFCJLdX45GF8Bqagn9ltEurz7Ay42WM9loWgQ
      tokens:
        - kind: next
          row_index: 4
          token: AalxsLFyG9cKU2ydIaBbmDwR66MbkYXT7olBUYRpViqPGM7Sk8tB5Mus_xKlR1IfYtxVu2lZaLEBONwly7XianYPvZPIc5e86XKp9T7VzuPl2r2bcj22B4iv_4E0oUlAyRoGw403cSMx-PD9YAMHDjDqWzXtKK-HqiuwDyRVFDHDQLMek0mI5yx6V6iUbFo
        - kind: bookmark
          row_index: 10
          token: Aalx39LORqXRJvTUsBqqJKwreyf1cc49iaNWgLxu60GO2H0-PKDV2B9L99fATTS3THd9HtBt0Z6qHVIeYL3N-zo9dpDh2oOCDPRH4r9sokoTOqR-UmrmAnf3fiZS4_Lb7y7Q_CfT-jS13Oem_kIAXNICScLYAgj1ghN1DmpKmvzpHjfxULXa8vbsMBFdV-pbxXgM
        - kind: next
          row_index: 22
          token: AalxrUKs1b3Jtbnyi-aXLCynqPZywcvPJ2bzQuUCHujdHjlE7FCqI1v8U7z8AllBXOt2M6Uw0o9lYzjP3qKTFuIuB_8QqxGrIgQ5vfSqE7tji_NmzKp8zlj6BB3lDiR-Q-uOB-BU2YdROEqdDz7NHiB_AURZV7qT2N2azhNpa6GMl-OnYE9YtzxG5QgzroPUCvS6NwquLUH-FA
    - query: otter heron custodian:bob
      order: interleave
      sources: [inexact]
      rows: R5gunJi031QvMz5X1r42YfsFsBGbq_fDUkwck1xH2brGKkkK4bXMlOh9AZ
      tokens:
        - kind: next
          row_index: 4
          token: Aalx0tfUfuQmzSsaS-OvUvDkzA7waDhlPRGS-2stHI_PONR6I3mI2nnRwjVxI_u4r7D4B-hl2kp5t2spvKyleADlanAR4OM1dWNUlbeXbkY93osiT8ugNGIrIpypLLOpHgQMwBOFRZ4E686BAXzN_kOBBaV3CdRjI7qE7-4Ybtqdz8IrE5sm52A4q2BR68UXCaqnRevX_8c4uWekdmpBg34udbyqT5LbknOeDJI
        - kind: bookmark
          row_index: 11
          token: Aalx-6yZIt-j1FPhpbyIDhsiqsoq8aAotsUm5O_D5EmsdoirX3iB49vo0c6mPNbVU7d5RC__psKoRPMqF5EUQeiLkDjMVoI47SyftPQv6LR36D96NihC63t8a3OuaZ_kEIeAcfSbb6-T15SFB3o12YLK8u5RYU-AcCcSthrOTMf9zUXGdNhxcxHARLlZz_PmgomKBb4eKHzE9FmgrCFc6pKRSwQNjj6Awl464TVYhq5RxQ
        - kind: next
          row_index: 24
          token: AalxfeROmxiBD3uR6FT19SjK_VGv97WizBgDJ2gGQn3WBm3K4OXxLlxoGYwNJPZY5qpf-T-NFTDDNOXaEER8Htu4Bc5V7oTDsCEcpvwD14h7tJuliygMjgYyQdY9CDs6m4COdSInobwryHflC0iYmnFQdP5Ru-zwJW6CpdqyL1xclyZNpW8i0zLsqsau-rXQ13aKPmH7cN3-ZWb_YTPH5T-Yn5SCcYj7IFnc1HZ7NDwMNHnWQECOF1w
