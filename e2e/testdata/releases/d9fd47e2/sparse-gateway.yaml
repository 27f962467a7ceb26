token_key: fsk1.IPYLRJQSt5vuoWdPcyY7Ve5ScQ-2MA6tpZD4Oyz9Xv4
config: '{"auth":{"mode":"none"},"listen":"127.0.0.1:8080","sources":[{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"opaque","sortable":true,"type":"native","url":"http://source-0.invalid:80"},{"cursor_type":"offset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_page_size":1000,"name":"offset","sortable":true,"type":"native","url":"http://source-1.invalid:80"},{"cursor_type":"keyset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"keyset","sortable":true,"type":"native","url":"http://source-2.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"inexact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"inexact","ordered_by":"-time","sortable":true,"type":"native","url":"http://source-3.invalid:80"}],"token_key_file":"token.keys"}'
gateway_config: '{"auth":{"mode":"none"},"listen":"127.0.0.1:8080","sources":[{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"inexact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"keyed":true,"max_connections":3,"max_cursor_bytes":95,"max_row_bytes":1048576,"name":"inexact","sortable":true,"type":"gateway","upstream":{"marker_page_size":1000,"ordered_by":"-time","orders_ties_by_id":true,"prefers_ranges":true,"protocol":2,"ranges":{"-time":{"end":true,"start":"inexact"},"time":{"end":true,"start":"inexact"}}},"url":"http://gateway.invalid/inexact","warm_connections":0},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"keyed":true,"max_connections":3,"max_cursor_bytes":69,"max_row_bytes":1048576,"name":"keyset","sortable":true,"type":"gateway","upstream":{"marker_page_size":1000,"orders_ties_by_id":true,"prefers_ranges":true,"protocol":2,"ranges":{"-time":{"end":true,"start":"exact"},"time":{"end":true,"start":"exact"}}},"url":"http://gateway.invalid/keyset","warm_connections":0},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"keyed":true,"max_connections":3,"max_cursor_bytes":72,"max_row_bytes":1048576,"name":"offset","sortable":true,"type":"gateway","upstream":{"marker_page_size":1000,"orders_ties_by_id":true,"prefers_ranges":true,"protocol":2,"ranges":{"-time":{"end":true,"start":"exact"},"time":{"end":true,"start":"exact"}}},"url":"http://gateway.invalid/offset","warm_connections":0},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"keyed":true,"max_connections":3,"max_cursor_bytes":95,"max_row_bytes":1048576,"name":"opaque","sortable":true,"type":"gateway","upstream":{"marker_page_size":1000,"orders_ties_by_id":true,"prefers_ranges":true,"protocol":2,"ranges":{"-time":{"end":true,"start":"exact"},"time":{"end":true,"start":"exact"}}},"url":"http://gateway.invalid/opaque","warm_connections":0}],"token_key_file":"token.keys"}'
walks:
    - query: zebra
      order: interleave
      rows: 70WB749nTTZGSYOR-a-XG5cXzDD7eILLZbL_ogc8A50tYWNH3CnmLlJiYhwz0DY1bYzKgM1AT6d98Fe2l3MAQnwln9pi0zHXQBrCV0y7YLbhO1oMKHDPYVgee7XeQOEcBOT4kGZJyXwCc9PMzoKXtcTnGT9aMQLp2KQAdBp7lsYvlUuspM7jIBHYpvemTGbRryfO-N
      tokens:
        - kind: next
          row_index: 4
          token: BOaoYbvuIv3G_btXx9HixVcYKpg5qFlPtpryCWC8gPFH8x7PXByCMY5TtTU9XzJOImCfAqL088e__kKGztJEP264NX8GqR-uGaU1DX7mRE6BtpUbOgg_EaaF_etx1b28nSUyuxUHQbioVges88SGIC14g6oeX2Iao68FDfbRgjcJhXqzDCuI7WtQHUMHKiONRxKvaxD4j2OrD3-T8eejZA9BxvmYoq9PPIhWkNPLHJhxvaqHWfHTT1EeDxlYbxvKuMQP0WS-7De6PhqJEcc0PWC8_3xN97p83jWL
        - kind: bookmark
          row_index: 39
          token: BOao2AKVEaWyBHxKqnzNVOjrULPDWzOhpcLTg8lo_cDibF_8Cu5v0wiiaNb1Cb9AQ1LSUJtDECREAsg_vIqXpMRVfr24OsjyVsJ6YEhGWFh9DtwTm8OldPFk5or-zQB0Em3BgBp3UZ5XUPOBOuF7FmimmkjIp5IJSOrhOcLu7BLEi6fKQmi4i8Fa72KIdXj81dkXxGGfwiZqMNWS2ABmN24nRzNLTJbLpdrxtO_7u2dLpqKZ-wMlIlIvTlRfvHKp6GYz0yLgW6_dY4DP371zA193yelUY-BbeWIuXi7HIx60ebaLu7qftiTKWgRJjLxxI7cJ7Y4GaBU0c_J2Rc8lgCLaVU_PtBCvoPAoc9a4Gxg8Swj92_P75g8QIeeDhkQCPm_9
        - kind: next
          row_index: 82
          token: BOao3RMs7TfJLxILOGz_P8vUmUl2N3_9Ot9m88h2MgAknT9erpETWdW3TIhxMPsMNaZ9wzSuAkcErqSzxJ5aCqwRzrydMxSL-Qmn7klf1Hey6oE_HqF1nCS8KSr924BbbLWStJql2DxmQ1GAM65W4B6iwfTMx_AkA1HPkMbW3xjotSVq73SwlwCkv2zzwiAWgQ45mUMMHw5KkFDHGP5mn3iCRqwTc0w-bovHA7p2sz2HFtNGsns1atAoybz4SOb1d69-fmBhYAKRNEu5YA
    - query: otter heron custodian:bob
      order: interleave
      rows: R524T9bmgunJi031QvMz5X1r42YfsFsBGbq_OuDK8jk-zWlNXzKKFCJLdX45GFDF4DuD5118R--7K4gPbRU6PDYXqqzy0nYJdMhV3_x3DbYRIBd86gONfDUkwck1xH2brGKkkK4b8Bqagn9ltEurz7Ay42WM9loWgQ_Tx1G-FfNXomJZaHBqEtcfNAW9fUuT_sNXfsXMlOh9AZ_62t
      tokens:
        - kind: next
          row_index: 4
          token: BOao2IN1erF9biZMhAtH9dG8HZkSlPjIanSUOKj1-tW22iEmxbj6Dv-VqQl4lDX2JFa5trP1k7utSHUo1iNHqCTiwhJOistNdsUjQSVvjMbfxhDEojukjnAGr8Mn5EffPzRx9KHBWsGNbGqGtT2ApusyC73fGNEtsX57szbtZqTAhsoeov9uCNMUSoVIt5Att5USLsKJYfslxRF53q7JJQ6MCiIdr9PHfEd8mBVaNE_sXMEMKgWony1VF9DKFEXmP53jImJOD5ptvqiGj9pDPHy3uG9dmCJP4PfFPa6oOrQ4EHsFphYTF9i-HRrZpMF7
        - kind: bookmark
          row_index: 42
          token: BOaomKXbrvfYBXgGxcba9pzXEcEAjF5F-zLx89aaavz4vZn79ZqZr4Ss0jss7M9nxjm-5tjsp_Cq9ZpHLKTzl9o7HJ1H0fYu2wbId55Kv3Sg2NXzAJE596FOKcefyZLn6iRoS19Zwhoi9Cz9xfCBSXWqO84PXjGYnQu64BsCeBSYODFmidkb1kI-4G9nxmPA-I7kVQ4of3DQ5cLkwZCwTO2oopAfnIRZ05wjyojmf0qiNSnrKQPl6xbQis9DTGJD1xzgbdcfcUat5E5-aeE9K52aXgK4dPbTcNrsA4N7llpSUoXPmqzL1XEVCR6hOsrnVxqe0hXMwq8gEM7dOs6qvXxLOzd75o6aBc4r4iEokecVDsc_1qDoSJjdEtSGR4PxmhCBSdHJXa54nsyLk8tjAdspCm_rrQaCVT96xO99kXJOFIVHX2s
        - kind: next
          row_index: 87
          token: BOaoSb2o4FqdonjQMwRzR4vZfrBaYdMRuCGnyAgUvcFd_pd9R-R_qoNLpaYAuW-XBmvyhrv2B1OGjTAkLjK3mevs-s3S0Za34mDhT5fzZcJKD197WhFp42XeJ389dp80ka45-o7WPlKp4ert-gsguikE5Wa_XXgHx_aWzezkCQCfbNhKuBEVedsZpZuJsRM-wNTeyrfYlW1UYBMI2m3_9lrg2DXTfAESxWo5nSShsx5I-NzbZ2Zre_jtAwf3C96oxWNjx1fb-X1Fleab6oZHMCf4RJ_uaMQ_HusoImc1C1nHhw
    - query: otter heron custodian:bob
      order: interleave
      sources: [opaque]
      rows: bmqqzy0nYJdMhV3_x3DbYRIBd86gONBqEtcfNAW9fUuT_sNXfs_62t
      tokens:
        - kind: next
          row_index: 4
          token: BOao7kJNO1Wepir5BbTNPEGreFiCIE--Z6omSJIvawHt5s-IG0rMLfYFI0_zjQdhzAe-PpovW1qHyFY79rYzSeJxbLIb5KOg6qyY0xOcT6hIIBgGBeQGDerBV6fvNUqPkvdM3isnp9PXqv59o_nOC_ubuZ99yF2Jp03l3cU
        - kind: bookmark
          row_index: 10
          token: BOaozdZWdwa8-gjLkfXODi1Z91LGzBx321v5f3smzwETdoTNFCikkgWSUh0C9UVfN7hjOPEfdWlpLLxwlNwjL9KJ9k01DE0Pd6ixraM8SKZ8oG9SGajIRGvBVh9ZAg1aC7pTm8CHzILKrdT1AdRXkJ8F6JrzdglRcl2WRW_pK_NJx1ZwZigA0IOLDIj2ovgpGF5XuKm3Uv9ZoixnLn9ZU_ffNPJEhN5hlVVj
        - kind: next
          row_index: 22
          token: BOaoJayGC9fbHDFnfd04meAWGCcgOWlVNqrrbV4KFroyI1sYjQHftnfLINFFtL_LoJw8FBj19GoSD0cTndN4CaPDMpRGScC0q48beOsPv2cdTPeqJSabtKIEVkXvNPBnGsFSuh2q0Xn-_mDKnnR0i45vkxBIhlVELyldsToCmg
    - query: otter heron custodian:bob
      order: interleave
      sources: [offset]
      rows: T9DF4DuD5118R--7K4gPbRU6PDYX_Tx1G-FfNXomJZaH
      tokens:
        - kind: next
          row_index: 4
          token: BOao-XVhGBy6DNT_LYYKUCccUFQDpU6B4EfzSsNsIe5PRajX_hkPQSUX8jrnbgax_vc7EZCGwioTF9aHPW1wXbZseethKnqTpWMM-HfCxW8sO4sGt2tXh8hsXVs2EozOxBhOtkCCtples8vf4ekCSV9__5VYt7s3G0i2cQ
        - kind: bookmark
          row_index: 8
          token: BOaoVJaqluwIZqp49rvyAiBCu9CRPLPchOw8aAtnawxNhWA00BPXNLSq71suxbTEEGBM6l7soRuLiD0WoUu30FVtKLmOOtr4A0vq7fDxbRtnZBFRdfwmQxZUJaL6FzjPwpbAtj6kYmbVc6C6oG2QKkRe0zYZX2Api9BXbaoKoIQsMPx72p2XbceaWulYy2K9ERythyFCccaHPR1NWGZX8MtP2MU4K0gwBJ_5ri4
        - kind: next
          row_index: 18
          token: BOaozvx5Ze01A_51b8Utd5oOlVgj8XyfRDVjZtCIZdMRSkpBzGnp3K2UqYbSk8f2ZYwJ4TBjGw4EyNWWutcsDQ2Kvspx_rKP7Z4u8hNrdDlyg81o27FHddCz5alLFeqORgFdGEBwAOhBB6EzI1-6OnPhUPAmawTcPdO6_HQ
    - query: otter heron custodian:bob
      order: interleave
      sources: [keyset]
      rows: 24OuDK8jk-zWlNXzKKFCJLdX45GF8Bqagn9ltEurz7Ay42WM9loWgQ
      tokens:
        - kind: next
          row_index: 4
          token: BOao8ZBl1tMkiIGLne1gW3MERcLQsxu1NpV6KLROsGAC9ZzUJCfGNbfz8tF_t_pIQTdAbh4GdfbOIIowy25zN6L0WDJa-VUvEGFUbdYgxsIWkFa9Mjl7Ws6JWB99MYrDZ_CUnIR-bs94o40yvnaOSL4NFBQPpgBLc743MQ
        - kind: bookmark
          row_index: 10
          token: BOao1GTSxLs95QF_muLsd_0vGf4iftHU1N9RoNPInZ0zh49SfVcaBmwLp0FzD6f7oKqHNM4OOIarUa5SV1nC6FkBGJPQ6IxHYPcHRW-8fjkYrcA63SVggpgHVRHH7mtWkP6Fhh6Y2Ny-zLQQ75qcLZ8UxW67t-V0W0e-c__KsL6yIkOaLgjkbau24Ow39H49K2ST2Tkv4Q2LExdwOp6OTyv_BoXtLY7jpKDR0E4
        - kind: next
          row_index: 22
          token: BOaoT-yXXK6vbu45PCISKJ3c8Cy81yhfQXN9gxRQQ_euDcKznbxMYRTxD_oFeXE5gf26-FZ68y3xRnTeNVp7P_uB29WHl4omWGCoSJHaJrr0065TRU7IHl2-zyxzr3BrV8QwBnzmFLf3ew4jpwhUwuM0mY86TpsaIOXYRd-r
    - query: otter heron custodian:bob
      order: interleave
      sources: [inexact]
      rows: R5gunJi031QvMz5X1r42YfsFsBGbq_fDUkwck1xH2brGKkkK4bXMlOh9AZ
      tokens:
        - kind: next
          row_index: 4
          token: BOaoNkx4zdTqik4kX65MUsK1rWHw91lJyMUpPYbOUrm4eJVqXQh1S7uZd4Eu1ZJ7RdSFZmdBZef2_shOVPIw8cgmsZzsy0P1P1pgvrCoCLM2DfWVWNSUu8vnID6aey0pLhBj3CkEII1vHCqB_24WHiKrtL0Zv32BwkwHdMH2vKSoZac
        - kind: bookmark
          row_index: 11
          token: BOaokpqUqL_LOfghzFxOPORyzKJNa5MQ25ZFRlek7CmUQZudby5cxlFKCFDs0eYCIQ12V268Xg1Ab3ZdvxK-ADnJmRfF2Nkt3TlefRlOdYOmv-HmyKLgxzhHBJNpnK2luqjkxiAwo4mpaEfpaKmtuhYqYMYsigRzNP64PORgvLm8qoCGIF-7QBcRLhgQJC3oTOhrdnqHoxytkWg6OHBH_ZlPDMMDA6v2-M8qF7J_VAIwULZVizInZkCICSJN5A
        - kind: next
          row_index: 24
          token: BOaoupAdvrKykkyWjf7623u2w-NQnG5jxgmfYTeSKSIrH-boYI8RB_70NBoPIg8Ui5k6FQjz5vWvDmmaUjCjyRXOWuWGL5_ssuUxFKcU8uNqCF6RvrHVb0xRZQolsUXfOgu2mMK5Yz11lUOUDefWANYdcTN6uaPAaq0I0g-oFD3zlD75
