token_key: fsk1.HyjvDI2ggy4KScSuDPlcZGQmBEagGIZMhElXBDOmi1U
samples:
    - walk: w00000
      kind: count
      order: interleave
      epoch: 0
      token: BhywzbbPEoJbTbj3tp3G-Qr90H71E1SNKpoBbHwPmIgG-_-bN7tATkrxXZgaDKQTimlWPkdUVwRiZoPV5dLEXFfMb6jnLoaTw4DzjWWS_aDsUdfywje7rRJwlyK70ReHJmyd6M3Qbce29IpE797LzDz1gybTpnDU80uvVhaMxi3hhlDiaMgHsA.fUEAU9XE8jDMw1DypQUM5WDQ1KCpgEOH9wmDyEBgs6DZ
      rows: 225 30 map[s031:30 s050:77 s090:118] map[2024-03:195]
    - walk: w00001
      kind: count
      order: newest
      uses_gateway: true
      epoch: 0
      token: Bhywj9OGTAZBo2P4VKr39CsUpxx6h--XalckxzdjlZEqqz-BEYdyHjtdy5Fy_76IhnvTjPKF3Soq-yodf_VJR2-_6u_ToJZc-M251Qy6EgFRSrXTRLlrkr0cz91vlbgzCdL7-cblPizkWA1b-oJF9GTvpkYtarqfYH22nt5v8-gc2yDf15NXpH0i4ez4D-9B4qn4cjFXQnj_p6H1GHh4nIFR3eEvQEtlILN6P9PbMfhu_4vc9raKFLFjbGg-ek0xM7PXBbd73wa7AFQBBgOmtydKN51HexbsczqDRhqm6alLTDjLVaqPWZMzMjgrpvRJ5lIN8v4rwLoHBsqslt2h4FM5Rd0BtC_DeAUKBfkbgGbHTuy582WTRs-zi4hTLtb6BPahRhYSOuPLSORAgyIpQigRZsG5H4zKl3_iHZBujkiMHq2L4aG7BtjLglUNhMz49NprTByf8FfEa5DRzXrIW2hd-0XP0m6BmTmshGuyvzeu5u7MlSeUIq-I9qjnGJwsPdfB_iyREwL7_oqrhWQkbpLhkcYbARUeF5wFOCRBYYG9ECMBI7GNh0dICROT1QnpRa65mV-tjMvDSekasJ1BfGhAk42JqipdOwdzchik5ujSW_O47FzDzrq8gF7sNvI1l3OWoH4CbjdZEy_U9duHY4KV9cTBT6pZE24JfI3SR2uu279pDQoCRMf9_sRHof9CpYGOmw6u0MMg4QRj_vi7y-3vAZhNldBpyN0Opl0u14FM0RhZbZkRnoILrbS-S96Us83k5mFSdsYkwjl2pFAUk0MmSRLsDu3LxLsJF2B5hOwN6xRUgFcLoGB_PKHe7vsjderxyzn2ph1K-l5yk1Th4HsQ8k_LnC7GqIgL9tsN641Oy69rYCt4tePtNl955uNyUyh6CSJWe_Yq-H7Or8Dhc9Ppvh2Uwy7G5Fd7GsQvDkQEPulQNl26y2nBeWARdb1uYvPfP2yUColNp7rDKdf-vmYYv61sWLzW_B_KT5ZaRJs_lDdtjoiiVrjbMe4C1u-nNyXrAXqXxhEjoRWW1pzronNck2w3ybDNhnBPz6npLJlWwhwWJQEmRpb5zIDLWtGjsPLl8y1ju3DED5htjSHzD8hIwmFdIvhQ9oW4UAjfAqbIlDT343TpLuHY583eU779cHjeOavTFiRn2yHpDjUl6hKFYKRpI95D5pwF4gDFtKEdaKYM9mMbfjsjN2l2UXoK0AY-ch6NxOBlqw7m2t3AsdliEj7i3s069uz5Knhfi2D2Q7OqaYN3P4iWtDN-vTIoLXxx7YaKJY1rzH3qwsUNv0zc2p475g-TCWJbNH0nf7DmpDKJAZh2x-GLQ5UpKLtBJt9G8k6b1s-py5uGVjMPcqyjtQ_GAdi4PRDnjuJ1RentvanC3vKB4QCAJMQUFc4b3m4VRantwqhAoSpmlwjIZ5N16ktxUcwBQ4cdoopWBUeX9aF-SaZ9WKw9XtW8NaThhZm8JcvIwkr7DBXEQqRCUgUetlSYk7c3LkTbOTmkfckpNls6HlB5jWOhlYCrIbFujYBC2yqxOkllgVdbG1U0HxlbK025mSktVeAAXi1YqDoVOBsaXJb2QtGNj9qyCDtH9cyJUENsxakrvUMZ_auaT8Z5Rr01qFRwQFLaSrIw5W4BUVfqMpWICbk5kXzgR3jFiMzjQJGHknTg_iVxw0N7_bqiPfh-IG-_zMa27xdaqgX7jo2anRgiZZcsON08vyWWQwaohv2UqxwddK1dtZbSLs1LijJlbRs.ZqUJWUd_vtA4Vcimgdr6lGvGi2Pdcxe0MJH3cZGSvTWsjbnE6ERiSA6CSbCmNABFVDGbjaRJHg2ftaQxZz4sYGBtzwR6v6y-nrhwmjJiWy_tHszInJGllM-YCtQX4MT8pGKiYg6bsjde1-rLvjE02aUJQFSgwn1S0fxOWFdeUP3oxQ1wBIeBibXQps5ruor2f9CLDqwCBWoRKpf5oS1P99TuQ5A
      rows: 2352 216 map[s001:31 s002:9 s003:120 s004:39 s005:1 s006:113 s007:5 s010:30 s012:7 s014:2 s016:120 s018:2 s022:60 s023:5 s024:122 s025:60 s027:13 s028:4 s029:11 s031:28 s032:44 s036:6 s037:28 s038:4 s039:97 s040:43 s045:42 s047:90 s049:15 s050:22 s054:73 s055:5 s059:2 s060:92 s064:76 s065:7 s067:6 s070:46 s073:7 s074:45 s075:2 s076:18 s077:7 s079:110 s080:8 s084:1 s085:112 s087:36 s088:8 s089:121 s091:15 s092:120 s094:3 s099:31 s100:33 s102:19 s103:4 s104:15 s106:103 s107:2 s110:21 s111:2 s113:3 s115:3 s116:6 s118:17] map[2024-03:2136]
    - walk: w00002
      kind: count
      order: oldest
      epoch: 0
      token: Bhywz_9aPyA-__PO0YiQgIufpd-z2_g711A2PFIGb-855szDsX2xjeMvWvuELnyIo2o2HUSgLabmTdI202IuU8q0tkyCFHHY39_obXJeFYldzZ2G5rh8R5uKPLZk0tzBruDQv7SmSdwOY1iFExLZiiMBto1rRcJqdnks-QyvUyBC1vLZC4Nk_n9pY94B9FT9reqrjD_irzw6dREb0OYZIBVRxQc.9C8AO1d2c7EPg6T0CZIlLMLjS_F8ZiZoNPFlA2Ib
      rows: 110 0 map[s060:92 s076:18] map[2024-03:110]
    - walk: w00004
      kind: count
      order: interleave
      epoch: 0
      token: BhywIfVa38ElX4D6TpFN4Rbbh5ONmIWjQCrDRAcb9kVvepYu9IohOhv7ryJvaQUuJ3KLb76U0hrXRHVltsF4xmVGwvefc6IxEL78FAF0XiFMGoqSMlvSKTmdhpPr-lMBnM9nJ8ADHGQLEcTPgS1AnyEI9TiEGzMJ_v1UlIKBxi-SQ0iTGbWgOVxDpUzCLIxuB_XH6ldjrzvEEUO-r7g8Df37WMJty0gD-zY5w8ouqlEJ0qIDkxZUHm1hrcRxGZwn2MMS2hYBCVTGfyFE8wEkF6LqAyOrdjioE7I_6glZI47B998nZhPlJBxFsNXHI5WHvTlkBOpxmvAfe0sCXpyNFmqDfWmCsnkS2EMijgmGNA6lTWfs72dkemtrPMzOB5DXj9CZ6AwtpJt6mvIoAlfP4SE7G4i7iS0sldSzU3-LlM5ZlEZZ-tLCxBj6u7rmJ1QFXhrUFbpViodokXCX-qQXKXRQclq6njOKglqM5e-ly9_robhIWWjVWBp1WjTYXX1ybznuJkWvYbsY3_Ia7gZoFjIF1C9649evJ-75BuYne2Adm40w2fEIY1NNcT0sgN4GiaAllRZ6HXHP5mUkKJ9lVsF4KXtkjX92Tw-0uYwp234WcQS7di4brIn5nXLW-YSS-bVvUJuoVP3TJaoNVFlH4ucty9kv5W1hdd_PZhoCqqXuaT-nBUzjBUap5bblnNtEScfRE8n9FF6N__ldg2Tc5w17A0jCA0ZtUnd18l8Mz5O7CibJvgZOTwwcXxiwZkWymFn9ikjI2K3BRhkcqBEOK9xcp4Rac4dgMamof4moSrkYcnnhuMfnlUA9CskDytML7grZ6WZJDft0x64QXY-lQdYdBFYaUy-Py0DKzQeRLVTsJVNtXCcsV2BPLYG9W1PSebWY6D4FKpY.dH02xMyOZyB72u76jhermQjFdJJ6JytOPA68PbSq4TvA9MlBJQ51drs_CzH2Szuc2ixZ3_u_b_so75pgCmLJHmqA6ft4-Uah0gSgyro0CZNmnturbKRbJXl1doMfi2iz49LY0V-o8igH5vcqrJkQ
      rows: 1450 117 map[s003:120 s004:39 s007:5 s010:30 s017:63 s023:5 s025:60 s026:9 s027:13 s028:4 s032:44 s035:32 s036:6 s045:42 s047:90 s049:15 s054:73 s055:5 s057:8 s065:7 s067:6 s070:46 s073:7 s074:45 s075:2 s077:7 s079:110 s084:1 s088:8 s089:121 s092:120 s094:3 s100:33 s101:115 s103:4 s106:103 s107:2 s110:21 s115:3 s116:6 s118:17] map[2024-03:1333]
    - walk: w00005
      kind: count
      order: newest
      uses_gateway: true
      epoch: 0
      token: BhywqCpBGEBd97eSHqLck8eRfRYfSpVGF5bJbF2BWH7NJNbt_H01z_TOYsIJkTACbw7Xf1YWc_4-BEDM1l6ODG13hSQwLYd4DhOThcxcm0BmlXfxK1P4Uk5ninYgshp0DfSXZV6X6ShUWBNQqIzVW9O1c2CBg0WeY1eI87N_Szcmjy8O02-ketCyasBA7W8Kbg.RInLDHdbPY4_khOzx24t9es9AkbP9-dnZZlVtGuI
      rows: 165 0 map[s074:129 s080:36] map[2024-03:165]
    - walk: w00008
      kind: count
      order: newest
      epoch: 0
      token: BhywaDoc9qKYXeiT_yF6A5t-UOwJreKI9eT8XO034W-4QdmgO1xA3awDeh6VKxiG0jf_YA4iFDSCY99WKPDtXn4m1m03Ba97Qj2jmdpUBnU3fcGBIX-nMOyNtZUBVaTv9lEG0AYv87VrK-DkPvMnZmBRsBWe3-OvX9e-0U5U36Zm4Pt03JoQPQzpJqhQH8TVlyM.wThi2ItXIWLZl_K2ojjrL4CRUDYC04XLdYHHGyzIxg
      rows: 58 0 map[s040:43 s104:15] map[2024-03:58]
    - walk: w00009
      kind: count
      order: newest
      uses_gateway: true
      epoch: 0
      token: BhywXzkQ9ZeTKWMK4PmGnTN3eUKdSdFwWGM7g-IJI5rTCpJNPHb1p8ETWITBUW_wGd-j7vPMCx5YXn6ssOzfXWMT0FcTZMuDsN1OYfR4MQmLQAU2Pw8qC-YdxdifFP7BbQdsL4PmtMcyMmMhu1THY3SwmlaZf2t6OL80Co_Op26vnt_800ml8QzcWTkZLSr6VPqB9nMX.v8U9v3gxXHjP1iF4Jfsp-tYWERpID6D3fDnhTHIA
      rows: 269 46 map[s057:134 s092:135] map[2024-03:223]
    - walk: w00011
      kind: count
      order: newest
      uses_gateway: true
      epoch: 0
      token: BhywZzItNF4_EcFnSB0xZCoDIdwHbmVjEWNy1s2Ctkl4L82bHb2tKILmXPJk6iAWxu65r8xAoOj77J-rvy0Na2c3axqCnX2ML7A5FD6x3d3cEAkXym-sfDQ40rHoTudQjZesqJzK9oinA4MMvqtotVCQ_AmD2kzJGxZKA35YLmr4nGnvtCwjqtv48Z22H7-ZS-lIQL_dGF31H5eG.p9UjlX_1tV7IlCT1lIzNGVmcP9OWQOf3sYA0T8BwEA
      rows: 232 16 map[s028:142 s056:90] map[2024-03:216]
    - walk: w00012
      kind: count
      order: newest
      epoch: 0
      token: BhywLd6X5KPqrSEy8PT83uKZLMz3DF0xEQcjc5Nk6tvT4njUd0K8HW1_DXIDOrqVgN9XGEEN9WNwH_vMexgmgCkGkS2OZg1D1zz5pSLuHd8H66T80r-srao1dhqLmF2GoRcJFECV9jPb9976xG37LX_IPRsnxqd2P3kAyx3d39hbkBdaSdhBWk1JygmKKtHmHkAndgblYxs-vsx5_l7EyQ.8ka2hS_UTd62fkcBGPg7xmd_6TJMuWl06SF5VSR8
      rows: 43 6 map[s031:28 s049:15] map[2024-03:37]
    - walk: w00016
      kind: count
      order: newest
      epoch: 0
      token: Bhywm186xvKJCIaRngvHELOso9kAE6pK2UbVC9ywAicJ9-_lq_s1drzeJn8xQilpNeaFQryQJ6IeKqKlUI1JutZdmPBsDWsNbLd-dc2SiQjNXzkg9wa7p07TrLf2FVJgIGjKhyQXtG9tUeMwTCT3wDPB74IXjOxOgnZD.WxTIAPZVRKaN0S-lXldXEG8jSV1EUb7oeF2hDA
      rows: 44 4 map[s014:44] map[2024-03:40]
    - walk: w00018
      kind: count
      order: interleave
      epoch: 0
      token: BhywLOJ0l0edCm7JaoK06xEGpbY3H_uf7YCRqN9oc1niEXKoHLsw05Jb6RScov82StaVhFfF5wqYv7OqL3FfY7EsDoDoeV2aPGkS0l7wsRtHhSYNsc3piOTY61p9ipA0RB6EGctumC9y6O-n93LdGAbWN8Iguvykwy4Z.-HYbjeuu2FdoneLMx6Qzgv0kkbGEHrpsCNJNjube6w
      rows: 33 3 map[s007:5 s037:28] map[2024-03:30]
    - walk: w00019
      kind: count
      order: interleave
      uses_gateway: true
      epoch: 0
      token: BhywTHfPGIyiwc2aJIqg45zna3oSdB8FgK8adbZqezEE3jP6lsEkDYVAYEgljbdSO-WxGe5s_6844ItFF-vLU1KgVauaf67vuWbc4tJ_oSlxrHArvkQSyw4Gv6ZmhszwXYQp7h7O.F26L5vPnhI7KKR1994-ro_7YEgryoTe_kkAQcg
      rows: 11 0 map[s029:11] map[2024-03:11]
    - walk: w00020
      kind: count
      order: interleave
      epoch: 0
      token: Bhywf0TZB4gqE8guLrjqoZomlQ_jlWHmUbBsrJQtL2xnfWsTysTbRHdm74e1WEMGRbepOzr6ozbxAgxno_vrjCF-Qzb_skn_Dsit54iZMXwU26zbIgBXlvAPEQWQ-5fzn4idfoe7LKqU8GSH0_iCXA.BJg7V2eTSWizfemAs7qUdbD2DWS53sVuDNK45drS
      rows: 74 0 map[s029:26 s038:48] map[2024-03:74]
    - walk: w00021
      kind: count
      order: newest
      uses_gateway: true
      epoch: 0
      token: BhywV3XnmGC1R3r05e-kNQXYlXQyCov11PVAQ9JH-LjevbONcUZQzuYqw7tp5itOvUR5XH0iMUePL5t7ORY_PouV8w2BrHgil5vioHv4QU84cSHWGaBLpIn_jtc6PKZ9CiS4fUQZQFQsdv8u5Y4IzNeUmPNJhFk8cmGrpYshf7gsM6N7Z5zzG4mP9C1hqIO7.6zPWYTrO0gCnB1HBYI_OGu5e6DiEH9_rwB8Ou0heBqA
      rows: 65 16 map[s025:60 s055:5] map[2024-03:49]
    - walk: w00022
      kind: count
      order: oldest
      epoch: 0
      token: BhywI-_fPQHUZcODAHRBXwFygbOtNEuP5wMLqeE8l2RN77hKrnDurIhARm82Bba3hB-44DbdmcPiCZTfO6g1fJ1cYiq-zXGJIfLz3yKoFv_1udb1gatwaKjVUM7N7P46TiUvvTRnl4PUVOOxz4n-I_HIoBzsOFVvdDisT7wNqgnDVK3l0d8F8JE.MWkn1-i8H-lTjKR89NOivrMtmoudAHfzxRz9no5ZT6w
      rows: 55 10 map[s029:11 s032:44] map[2024-03:45]
    - walk: w00023
      kind: count
      order: interleave
      uses_gateway: true
      epoch: 0
      token: BhywBraxCCqZ5xhcN25ty3w8LbISrHeO35RF9x-ox74KTD0aRkmpQI5DdqtlsxCwCvDSQRR5YAlOvXEE35WoD-Fz1QOcsAFqDuVd6CtpYhsBJOJdiXW8Ik8r.GHW9dcD0Nk1mynryq6u75VTd7oCreEKIs9TwWW4
      rows: 53 0 map[s118:53] map[2024-03:53]
    - walk: w00024
      kind: count
      order: interleave
      epoch: 0
      token: BhywKmdnx1pK1vQzom1YeWiCqb0BWrT7QXgKvtctStARHVEiB3E0eCTurxvjwc7g8oHmk4YPN_C7ub-JAmP0iQCTJ66C46xGmon3sJQoZliJclPxoabi8uCkpp8.-EPmRpYikVKJpVxdv_Xt6yGrYhRg2qc79Xgwlg
      rows: 77 0 map[s050:77] map[2024-03:77]
    - walk: w00026
      kind: count
      order: oldest
      epoch: 0
      token: BhywxQOujBXkI5z0gs3jMH8-8P6ySMwEWZjZZH9iYF5JHklEi1Z3TtEAsbKlXTyxSfj5e_x9L1ZVwQly4jsUUKRxZznGA3JvtY4j19GfAd6rRTYd8Jb7juiiGbgaCXy-bP49WarzQx_KDROaZUmfXEBKHuhoc0HhX5AbuA.AUofZB93VWUlSYwUZEQs--CdGSnPvuCb
      rows: 73 13 map[s054:73] map[2024-03:60]
    - walk: w00028
      kind: count
      order: oldest
      epoch: 0
      token: Bhyw5Nb79UItUCTVGlfiKCmw8grbJqoMMxh8u1wptauemo3AkOx56UbhTuUGQ362b6Bs-rhkTU5df8dEVHpSHOvWPexPR9CKJrhJIvOFcDqTwTCRXPC-KzlcFF62TBMfT8zRZWJQhKtG1Zvk9I89vTG2soJcxUb-tVNs_VLMe6j-9pAX-TGPwRIv-IwiX62c7KIgM8Wfq51lKHosf_HEJU8.Eyt69IQ0YDZ2itCJreIAtD5YNFOy59fcLmKWe6ESayqQ
      rows: 124 18 map[s018:2 s059:2 s092:120] map[2024-03:106]
    - walk: w00029
      kind: count
      order: interleave
      uses_gateway: true
      epoch: 0
      token: Bhywrr90wt1sCsfi0fMGzFK0-GX9frRKq7Dr_UVLzSDo7lljX0s-hA9bRyCdqRVg6adV1yL73dGpAQkkNOYTK3eyRinWFdkdnuDO3X64u8opAto1kqNfFcLJ6Na4x8RLFrmMKFpV7Zo4ipJpvXaDCg.Slx9vvcMolHdUfDPpY5f5N_3BfkNFhK5N2B6Oo4B
      rows: 229 0 map[s060:104 s077:125] map[2024-03:229]
