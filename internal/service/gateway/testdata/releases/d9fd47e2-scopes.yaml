- name: address 0, gateway false
  sources:
    - entry: |-
        name: cases
        type: rest
        url: http://server.invalid/projects/alpha
        max_page_size: 20
        loop_guard: default
        paging: {type: cursor, next: next}
        request: {path: /rows, query: {sort: "{order}", cursor: "{cursor}", limit: "{limit}", api_key: first}}
        response: {rows: rows, fields: {time: created}}
        orders: {source: id, oldest: created, newest: -created}
        aliases: {custodian: owner}
        fields: {time: {type: time, pushdown: none}, owner: {type: keyword}, author: {type: keyword}}
  rows: a/000 a/001 a/002 a/003 a/004 a/005 a/006 a/007 a/008 a/009 a/010 a/011 a/012 a/013 a/014 a/015 a/016 a/017 a/018 a/019 a/020 a/021 a/022 a/023 a/024 a/025 a/026 a/027 a/028 a/029 a/030 a/031 a/032 a/033 a/034 a/035 a/036 a/037 a/038 a/039 a/040 a/041 a/042 a/043 a/044 a/045 a/046 a/047 a/048 a/049 a/050 a/051 a/052 a/053 a/054 a/055 a/056 a/057 a/058 a/059 a/060 a/061 a/062 a/063 a/064 a/065 a/066 a/067 a/068 a/069 a/070 a/071 a/072 a/073 a/074 a/075 a/076 a/077 a/078 a/079 a/080 a/081 a/082 a/083 a/084 a/085 a/086 a/087 a/088 a/089 a/090 a/091 a/092 a/093 a/094 a/095 a/096 a/097 a/098 a/099
  bookmarks:
    - row_index: 30
      token: BFxmc7O2oKB0ykX9bw6fBrfUL1tA4KK4d-oaohJIP9f_yYNOZbIIDfz6ZEE107CLLxAg_TMg34r6i5QSzUZM6FhxmAo3CcaHDRS2isiEnewrCgt64bj1fT0xzvHZnt8O-UgqFhT7hhETEQME0WyHKGYZwMa7scFXC8_JUHdCAjqeH-UYKCgYT9iTovW_jU3s73L1loIcNm78TaDGjNuX4p28uF4rH6XDxNoViRIBHVEaaOCgarLfJi7rGj0seg8XaKapc7zqAnIbXi37xt4cZaj-UTwUYqq1KDWV-9wZyA-lHhPiUKfXyClyxUPZ5ApYi4UAJzvcQRti6Nkhrgh5N9eQCdVFEzViNnjvwignDehkT9Pzuh4LqL3CgNKk808Gaw8KPFia8pdsIJSa-jN07Abu5lk7tANFdd5V3T-MLX3WPGUtMQ
    - row_index: 60
      token: BFxmDXLn09MgZTn3968Xka72KvnNT8Oz8FH1U9INCnrMP4qF5k5Lt4fp0lR2f9k9G3eb2dNHawXuWT3iA13_8MeFt44OBcFByvglbnuUlFs5Yr63sd5d2LqH66gW3J5Perf5mew5mwxwbjXDyvxTWItU4jKEzvDlHta5aRXjakIYfwhMrflANEI0Rd14k_72TxQxE_xfN2FOa3kuHV0c92w64VAJn_s1xugmuIATIJZM7LQZNEalz1yB8YWtuHMdL82rqcJcnI7MutdNkC0F5_VNNcQ4DG-isuIVrdi5_mUZLduWvmDbVdJ1zWlVdLm5uX10BMan7McDaMFG9Bf572s2zEyekF1dz-cbeBuwzzEozbwvN4qUIEXxhvOCimYMykYJSW2RiX5i9F-bT7uJpxd_PtLzTktXYzoP4CD3OgX3U-xQLSVsRacPyohJL1sVpUEdICO6cg
  resumed_page_size: 40
- name: address 0, gateway true
  sources:
    - entry: |-
        name: cases
        type: rest
        url: http://server.invalid/projects/alpha
        max_page_size: 20
        loop_guard: default
        paging: {type: cursor, next: next}
        request: {path: /rows, query: {sort: "{order}", cursor: "{cursor}", limit: "{limit}", api_key: first}}
        response: {rows: rows, fields: {time: created}}
        orders: {source: id, oldest: created, newest: -created}
        aliases: {custodian: owner}
        fields: {time: {type: time, pushdown: none}, owner: {type: keyword}, author: {type: keyword}}
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 71
        max_row_bytes: 2097174
        sortable: true
        fields:
            author: {type: keyword, pushdown: none}
            custodian: {type: keyword, pushdown: none}
            owner: {type: keyword, pushdown: none}
            time: {type: time, pushdown: none}
            unsearchable_parts: {type: keyword, pushdown: none}
        upstream:
            protocol: 2
            scope: the rows of /rows on 127.0.0.1:38501
            traits: {custodian: 2}
            conjunctions_only: true
            may_sort_nulls_last: true
            locators: true
            marker_page_size: 20
        warm_connections: 0
  rows: a/000 a/001 a/002 a/003 a/004 a/005 a/006 a/007 a/008 a/009 a/010 a/011 a/012 a/013 a/014 a/015 a/016 a/017 a/018 a/019 a/020 a/021 a/022 a/023 a/024 a/025 a/026 a/027 a/028 a/029 a/030 a/031 a/032 a/033 a/034 a/035 a/036 a/037 a/038 a/039 a/040 a/041 a/042 a/043 a/044 a/045 a/046 a/047 a/048 a/049 a/050 a/051 a/052 a/053 a/054 a/055 a/056 a/057 a/058 a/059 a/060 a/061 a/062 a/063 a/064 a/065 a/066 a/067 a/068 a/069 a/070 a/071 a/072 a/073 a/074 a/075 a/076 a/077 a/078 a/079 a/080 a/081 a/082 a/083 a/084 a/085 a/086 a/087 a/088 a/089 a/090 a/091 a/092 a/093 a/094 a/095 a/096 a/097 a/098 a/099
  bookmarks:
    - row_index: 30
      token: BFxme4ZsPBdeZf2E6PV7QvZlLsNhCSJjcJ7a925epdQ7lVoanh7oYk1hQ-HpZarSbLilulLBFsuufL8lKUWMTCdOLeTDo19naWIynlj3wIM4vCKI6kL3meYEhr0v-mhxMNsCpCldC1I5hCGoM64aCGycSFC2pZILp0IC2yBmLJqdNCBamQtzv2NUJNTeu1IeFrD0X94OfMk769UhD2po1MvzlmWXKG-EP3quqsgruUyREcFlUbAn0dRp1DLsSVVoBKFbOfCMkXNgDhiYd8XJPRp9ualMyXJbDXjNBrzRrvAbytmwTmhzDbl8DsPl1mkVLvJG5NsfgoGo52d40D2F9-tYQlI2tIDSnO1665kxb_iLIDjgTI4m7cV_U2uo8rgkr8P9w5Y48_28KqYRMi_Jx37QTt0UQR6aKvhue5S1sbVWWwZNW2vXQnZoaNow_E9qSBTkviLM5S3Zg8ZdR6TUSbpDEwbdH1IdzUFIn4iDXYg2bYG7_DZptQ
    - row_index: 60
      token: BFxmfEbWzxQy8GHGAv4RymtUNWIMelYSej_NNsTlJuQ8F73_yzHIf249GrtOn-GeUmzGqzQ7LSGzzjttECA_OP9B5jeDetuzqxNh-1wlsem9zyVY8VAHJnefQLPBGr_e--qkxHL03RBXmiPlsuxjx3t-KbdK1EfOYJZkpINZzUL-v7X96cNorhgx4yIhQ4g-t6E0rIg6JKBvCHd5DAYjpMnYW6Fidr39RYS1QSW2tntixiRSLXGxuGjjgyQIYjSQ4JwFs_GNDRcyRsrz0TmI5R2sx8Zpx1G3MejdUz9RztaRCoK6_CUVqFxRVB8IqNP_TYhQmJ4SMvqLROHB_Oy6DjDMkwInFUmMnu1OHyztfRpjgbbYggSYl0uN0IpXqVcOnP0ghZHmRYt_vRfl-zdBELqtKIpVbyrEkY94bzno15DFPUA5D8F-w5tdzamPtVpfh1gs6UXJJ4WAnSUjVMII5l1HVhqL1N3_VQBio_ORmOly7-mP05Q8EYkVUGKjUa0NmE2DbaHpNN4k
  resumed_page_size: 40
- name: address 1, gateway false
  sources:
    - entry: |-
        name: cases
        type: rest
        url: http://server.invalid/alpha?key=first
        max_page_size: 20
        loop_guard: default
        paging: {type: cursor, next: next}
        request: {path: /rows, query: {sort: "{order}", cursor: "{cursor}", limit: "{limit}", api_key: first}}
        response: {rows: rows, fields: {time: created}}
        orders: {source: id, oldest: created, newest: -created}
        aliases: {custodian: owner}
        fields: {time: {type: time, pushdown: none}, owner: {type: keyword}, author: {type: keyword}}
  rows: a/000 a/001 a/002 a/003 a/004 a/005 a/006 a/007 a/008 a/009 a/010 a/011 a/012 a/013 a/014 a/015 a/016 a/017 a/018 a/019 a/020 a/021 a/022 a/023 a/024 a/025 a/026 a/027 a/028 a/029 a/030 a/031 a/032 a/033 a/034 a/035 a/036 a/037 a/038 a/039 a/040 a/041 a/042 a/043 a/044 a/045 a/046 a/047 a/048 a/049 a/050 a/051 a/052 a/053 a/054 a/055 a/056 a/057 a/058 a/059 a/060 a/061 a/062 a/063 a/064 a/065 a/066 a/067 a/068 a/069 a/070 a/071 a/072 a/073 a/074 a/075 a/076 a/077 a/078 a/079 a/080 a/081 a/082 a/083 a/084 a/085 a/086 a/087 a/088 a/089 a/090 a/091 a/092 a/093 a/094 a/095 a/096 a/097 a/098 a/099
  bookmarks:
    - row_index: 30
      token: BFxmecvI3jvf_3jrIR1OF1rHV3I0QJ0IIlGnuH_sdMph4R58-xonY9pBHlWE2P2ger4UolkAfh4rLdVt3Mfopcg1EHBruBwUSGksuymS0joM5RcKb_Wr5DZ60I9hZ9Tn9xfQM3jCzrYMLSf3N-W6o6fLgu2Y24ArKhVgg8cePhN7TbxLY-Z8Q-pug2kr7Fhr4Ex0OsJonTiMaPwAEUPJmNFVsF82kc_qaaGRO_pmRkMV4bQ1qCqENUhoUjXzb9hL2PuYQT7m5gBBJmmK9glWXKtrT0a4Ye_5vIScYdt5xph3xIpYJ622O6dJoTtnny9Bp_0qKKa7QNlm6SMZ1ZQLQxtvCprUVDK4y6DAQ_uF6bDufHdy9sW4ai_0cftjpWPAZR51YsoMLcQ4ZNpO_N78ociBTMXgPkTB47pxf96B9gWxZ1xEZf9i
    - row_index: 60
      token: BFxminPjBkL_WxMc6RrmCOgilMv_wOzX7CgfCyx69mKGMq5BZCL6exnzB1XkCjwpUgnoufZ5xlzVMu69vgQ1E7CpeAjdlKZackUx05dEG6BN7OsWFWjbzr4193ioguKcqMBCwt-qN-PXAw20-VEwRoim7CTbHrjNhr9X5l_XbuxDWtHVFP_dGs7fcUEMiZvfRE1lLeECNBvmLaRsvPNVjxhDPfThAMV_kP_-iRnFsjx79pG4wfHDSdGZJeqa9SAXhEtWW44U5J-Qdrmv6XmB7HmYg89r_7qU5b2YyPhsiv3X5xaVk6n9LZD88f-79ZJ7rKwkuRpDtGeUPuEhMYvzHVE6tvyOiyFL45VRJFUby1Ze8x9GVLMWUbWqdz14HFpCC2XGho8cg3eHVVXtb25D2nv3MUFrHknzTmFN8dBe9QTkmkicdurB_UczopR7w-p72pfz7sNpTkSV
  resumed_page_size: 40
- name: address 1, gateway true
  sources:
    - entry: |-
        name: cases
        type: rest
        url: http://server.invalid/alpha?key=first
        max_page_size: 20
        loop_guard: default
        paging: {type: cursor, next: next}
        request: {path: /rows, query: {sort: "{order}", cursor: "{cursor}", limit: "{limit}", api_key: first}}
        response: {rows: rows, fields: {time: created}}
        orders: {source: id, oldest: created, newest: -created}
        aliases: {custodian: owner}
        fields: {time: {type: time, pushdown: none}, owner: {type: keyword}, author: {type: keyword}}
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 71
        max_row_bytes: 2097174
        sortable: true
        fields:
            author: {type: keyword, pushdown: none}
            custodian: {type: keyword, pushdown: none}
            owner: {type: keyword, pushdown: none}
            time: {type: time, pushdown: none}
            unsearchable_parts: {type: keyword, pushdown: none}
        upstream:
            protocol: 2
            scope: the rows of /rows on 127.0.0.1:38501
            traits: {custodian: 2}
            conjunctions_only: true
            may_sort_nulls_last: true
            locators: true
            marker_page_size: 20
        warm_connections: 0
  rows: a/000 a/001 a/002 a/003 a/004 a/005 a/006 a/007 a/008 a/009 a/010 a/011 a/012 a/013 a/014 a/015 a/016 a/017 a/018 a/019 a/020 a/021 a/022 a/023 a/024 a/025 a/026 a/027 a/028 a/029 a/030 a/031 a/032 a/033 a/034 a/035 a/036 a/037 a/038 a/039 a/040 a/041 a/042 a/043 a/044 a/045 a/046 a/047 a/048 a/049 a/050 a/051 a/052 a/053 a/054 a/055 a/056 a/057 a/058 a/059 a/060 a/061 a/062 a/063 a/064 a/065 a/066 a/067 a/068 a/069 a/070 a/071 a/072 a/073 a/074 a/075 a/076 a/077 a/078 a/079 a/080 a/081 a/082 a/083 a/084 a/085 a/086 a/087 a/088 a/089 a/090 a/091 a/092 a/093 a/094 a/095 a/096 a/097 a/098 a/099
  bookmarks:
    - row_index: 30
      token: BFxmhuyRhdPUb3rodxWoe20P9UOviMbQMa_NExWTAuZhH7Twwz_gn0n68fOI5-Z92lxwBVxo3u9fSb3PjfUEkQMSo_yRkGIKtcD6kHNSEFhDk2Or0qR7Hx8G1IGqW4OZ4xsUkLZdsTPrxcQhMDDS4uys52bOiXWCwWqMa0gJWJZkMMktGcDz4OBdTCa882_tErZFJG_yx7O5Az6zDdlkKqZdoBF5hgYvXDmgYj6sxVOBFfWBny-Bofnd1-GofLIBQyHCKOWmJpEr8-kXQ0olXOb_y4NlZXf8ryJI_zEQIwSY7U3ivlh6NbXW37POctgpP3RDAA1eO3UbugdPuTZcS6SHvDpXfDcywSlC19jb-MRBOTKTcImTlbwgQc21upWxklxCujF3tFptULgN0XtdSote9E4LYrloNX01z_btRUZnODkzWTWOod_R1M5zAONqIGh4Ex-iVItBLYtluW4boVaDpcxiXyGtcYB73xhUU34t2Dg4gFLKag
    - row_index: 60
      token: BFxmaiJEl23JY6EUh20q_a0RQDMxwrxI7yw4T_fGKumk3BxUzGHZtz7dYHj0VmoeIi0rT72WmVFav1c2z63l8iYBewx3aIvJ4BvkxqyZyzwj8TU6MXufSLQR8xfgHaiU2IoG2keXTwzbLIH6Jzoi5oZZzr5RQNEgr_Or1iFfRZr3tuM76kIwTPIr9lxyHaGu1bCWBd1HHVuN3l5wFkgoGKPxliIy7yOd6KzSL_fxtCHZovVf7V77IUFBKggqCN7pHoKBoQ5osu3mCuvahoyAlASlDMXoYCSjSxorzN5oDBIo40rF9WD4XoL5Oe1jSFPburhtwMslJis5THLzMJ80UlMV50vDS832xDXZp9uLo2xHDJ5cMWgRT_E8wl8g79dXKDT9Xdkzq49iA8gaquF_-n2p1r-ug1rYT4O-GyaWOreQBC1-rLb5GDOcvQWjncgMU1gtWe36Oqg17YRfLFOQJZpd8DthjAwua32vs8EAD29s85LL2xtLtEN_emuv_YSk2QuZlpfxsNY-
  resumed_page_size: 40
- name: address 2, gateway false
  sources:
    - entry: |-
        name: cases
        type: rest
        url: http://server.invalid/?folder_token=alpha
        max_page_size: 20
        loop_guard: default
        paging: {type: cursor, next: next}
        request: {path: /rows, query: {sort: "{order}", cursor: "{cursor}", limit: "{limit}", api_key: first}}
        response: {rows: rows, fields: {time: created}}
        orders: {source: id, oldest: created, newest: -created}
        aliases: {custodian: owner}
        fields: {time: {type: time, pushdown: none}, owner: {type: keyword}, author: {type: keyword}}
  rows: a/000 a/001 a/002 a/003 a/004 a/005 a/006 a/007 a/008 a/009 a/010 a/011 a/012 a/013 a/014 a/015 a/016 a/017 a/018 a/019 a/020 a/021 a/022 a/023 a/024 a/025 a/026 a/027 a/028 a/029 a/030 a/031 a/032 a/033 a/034 a/035 a/036 a/037 a/038 a/039 a/040 a/041 a/042 a/043 a/044 a/045 a/046 a/047 a/048 a/049 a/050 a/051 a/052 a/053 a/054 a/055 a/056 a/057 a/058 a/059 a/060 a/061 a/062 a/063 a/064 a/065 a/066 a/067 a/068 a/069 a/070 a/071 a/072 a/073 a/074 a/075 a/076 a/077 a/078 a/079 a/080 a/081 a/082 a/083 a/084 a/085 a/086 a/087 a/088 a/089 a/090 a/091 a/092 a/093 a/094 a/095 a/096 a/097 a/098 a/099
  bookmarks:
    - row_index: 30
      token: BFxm1y7-YWXiPRzFsjQpSkLGtYWtxaL2GFo_5tvx0tiPu1bhTM5XOutGsCVQjdgHSFXaXjAy64ZFfxRz6t0yiWXa8rGbjZ7uXWh0rYzZaz2Mlu2dviIMNexZAJAb2NIQF3nuKSPfD_LdZlL6PL_SaC2a-vQ7XsOQDTFaGBsJOV57FMxmBKxIh42DHUVOIp2CVvp7ykWD0kOvsOwJRRprCYwKV0JQcrYsgGyCMg5cChMGJmjvXvFIxUpe4lmSMMRmXMKpif9OGxDitmXqk3Jid4AcmcYtgM6ukC6avgLMkwAVyUAQp12sdfV3qPOFE_L0sVIS7npCMUhosmHMHESbEpOPoOeC2xjUY-ZuJNNQeQjWovrBKFB-N6Ip_BetsMdLtHv6Dh-M0e_diiGHirRPMj2p75HA4431aPUV9kKL1ZhHLgW0XA
    - row_index: 60
      token: BFxmIcXejiiy-yZYbuF9pl9yxieUErNe2eW1CW0L4Qlsqekb1WaVCPnPt8PW2eK3r3QrtV6LJoKxMMkZkb---XOaHt8vEdeU3Ct7P3fsL6RyaHj1sap5CEvNQVk1_lI5oOcc9DNnRIQoyclHP0Fqen_2V9D4TpSBVHdTNMGfeAqw2s6lSL4kpEP9k8UxXeQpGcVm-oL4yqmiOyCzXjJh17n26ocgOe5Dlw-ze2nRJxPPtUEll9p2m2ut6p8ggi2qJOs3U0kKal-a33-OiG2rJqdf-2aoT7TIq0ZNwOAhYj3N420yCVAMQKWuIDJny7ZoNkqqq3Nvwh0gPzlrm3w4m3Wmdtx51u8NggGMPagTkoRrSh66AManuPDBeAuYbZEqU9xOZ96MVBdoCJMlaFufSRjtN2kf_5cCS__Oa-r33KkIP0fHSBWwuoAFX02JJPTMV_asouTE-Q
  resumed_page_size: 40
- name: address 2, gateway true
  sources:
    - entry: |-
        name: cases
        type: rest
        url: http://server.invalid/?folder_token=alpha
        max_page_size: 20
        loop_guard: default
        paging: {type: cursor, next: next}
        request: {path: /rows, query: {sort: "{order}", cursor: "{cursor}", limit: "{limit}", api_key: first}}
        response: {rows: rows, fields: {time: created}}
        orders: {source: id, oldest: created, newest: -created}
        aliases: {custodian: owner}
        fields: {time: {type: time, pushdown: none}, owner: {type: keyword}, author: {type: keyword}}
      gateway_entry: |
        name: a
        type: gateway
        url: http://server.invalid/a
        max_cursor_bytes: 71
        max_row_bytes: 2097174
        sortable: true
        fields:
            author: {type: keyword, pushdown: none}
            custodian: {type: keyword, pushdown: none}
            owner: {type: keyword, pushdown: none}
            time: {type: time, pushdown: none}
            unsearchable_parts: {type: keyword, pushdown: none}
        upstream:
            protocol: 2
            scope: the rows of /rows on 127.0.0.1:38501
            traits: {custodian: 2}
            conjunctions_only: true
            may_sort_nulls_last: true
            locators: true
            marker_page_size: 20
        warm_connections: 0
  rows: a/000 a/001 a/002 a/003 a/004 a/005 a/006 a/007 a/008 a/009 a/010 a/011 a/012 a/013 a/014 a/015 a/016 a/017 a/018 a/019 a/020 a/021 a/022 a/023 a/024 a/025 a/026 a/027 a/028 a/029 a/030 a/031 a/032 a/033 a/034 a/035 a/036 a/037 a/038 a/039 a/040 a/041 a/042 a/043 a/044 a/045 a/046 a/047 a/048 a/049 a/050 a/051 a/052 a/053 a/054 a/055 a/056 a/057 a/058 a/059 a/060 a/061 a/062 a/063 a/064 a/065 a/066 a/067 a/068 a/069 a/070 a/071 a/072 a/073 a/074 a/075 a/076 a/077 a/078 a/079 a/080 a/081 a/082 a/083 a/084 a/085 a/086 a/087 a/088 a/089 a/090 a/091 a/092 a/093 a/094 a/095 a/096 a/097 a/098 a/099
  bookmarks:
    - row_index: 30
      token: BFxmK657Ete6qYGG_cnksBSuIdCTPPPFUzw71bTNSZ7DgTj8WbdYMZ4qmSTnz_jgB1mtZItneR7AbFwpJI_lPIqLGo6mywKSYrNj3I-CRvStZcRH79hgv54wC7uuq8uXtsIsYWkm-m0JtEBrxvZbQMkpXQxQ4gaFUs7eG7vn_YEsW1LSXc4yMmXrShJWYQpiDvPc_2PiJhoxob3FucTWsk08LrJqkWPoGagH8YMZRXbY8Em85USFZNsVtouLYYHsiFVtEeTZiDGATDTy1C_B2GX2IojL6w0JGVDkMghDMf9ImPNPpDIANkS-r6zkPjnV-bWPnYvpKwL8gS06BZch8zq4wN5dtvHxGpZQjVp5IPnQfKDjMyyadvKGOkZVfgvW3aM2wrvFZx9sanRGHd9-2W55Jbp6wTdBtFLq1UyNqNbVjZD6hq0zM-AyWMGqmp6yGt8MM_Ezmo3QRNdDAnD9ZQk3-6iM1ItJn_EqsjZA5-D0ICL2QCaebg
    - row_index: 60
      token: BFxmQ7-OVVCsE7F8AC6kD9XB_8C4oWAlpmTezCtl_ofHDndK2HdHJqOFiC4Tuusf52mOG1nDwjLaq_vhR6d5OPsYWkkpDZyi6Mrzme2SdZpKO51bGf7b0fiYKDaHiyPN00d0B2OPa-_kCC7jdKIq6wiubM3mcospwsY6Euj0LTYuxuPHPh9xCjoxXoXtHSkL_Vnu8yL8jGgLXxQasr3bdZmmssZFQWfqtp-FJOHyrU2ExM8AJ28n1gnvH1XIFoiTxYVBb-yfWFN0cDwoEch89lJ87T-PK3k5dGXgmVk4uwZujRsTw4QIoijjGvlRbF2XFwCKnlfSS5oyw6r1Kq1dUpTLFN8dvFcW-85pi4W4lNjmF3j8bmhoTSt-W64_KF0w596zzT9WN9U4OWrX3OChPL_HTxTBThXHjRHTOrKoByqpzLuwaY2Gqjx48UfhTKJ9LSzSVgdgl1P3BzjkbCIyOwnCCu_suVr-L7AiOcQyXy0Gj3SHVHJIihCsTkvnSQ6ikTOUh1I6qY1b
  resumed_page_size: 40
