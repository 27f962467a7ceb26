token_key: fsk1.CEBct2sxCt8JKOfQ2Gu-yZQENr_yykGCNP_DywG01C8
samples:
    - walk: w00000
      kind: count
      order: interleave
      epoch: 0
      token: BDq59s3UiMM6hbt-kk522fsPCCoHoFwvCHH9hTsWj-YSAxHGkjy_bFIv3t07jxWF6swiTDi4tjLfr60GKdNJzXCt8X4zC_hPb8hKETSnNxk4rAcvGb9dkNTVOpXTo1V11nQVcoKigj1BwVXCFwYyXNIf6cIIFgvcHjU.GcGGR7S5fsagSrUConjQeBGVTyPH2bPt45wHWPvP
      rows: 225 30 map[s031:30 s050:77 s090:118] map[2024-03:195]
    - walk: w00001
      kind: count
      order: newest
      uses_gateway: true
      epoch: 0
      token: BDq5Xc8DBhhfH4vHKop8bjzysGyug1OChzlXyZX3PIKuv9CaS1yK5Hcy2iyPsttOw7oyrbNu5ICZRgiLAVqchQf08_hGFgSK0EY_wuQ16H0qga52Ej8QWPlrK1TE4qA8GEOKdaIAOnyXBl4lxhg90aUCeS4TzbE5sgCJEaCK7OQkc8EggKPWLPPBJ2Jm9MWFVYEbHRUxb5JfxIcFCRLnWb7GsuDxqRa6taxSWUdfkGAjEjx3VQJY6xtuENPTqQSbY0QyzDT5p7uYFHTyCwhB3VIeCX49turc1yY9VBZEsvXHD5N6GN__fZAoI7imVuQhYzfim56k8ECk0xKDZXlQyhadWnQTkki9iQznZ6PFd6D32xv7WBYKvBaDN_amnR9LSs7Zq4haz-WtWOmA-UfqofZfchRBa-xAYO7FmK5gsib3nDhycICznED6MGMV2XuqRHBFg1pDHtDyIOuaV0rPVr-ioiM-h-ywl_iyfaZZydWHafLtmK2ouJm0m7bDQqxxT_sr4JQRFDyc_Z54D1YWilAySy1wtW-e-Qb2-6sPQt0QTir__ziC3VsSJis4iVvp21J8oMd6Mlxfjy1fpwmUgASHu-TWAYnfIVHp0YTJ9Pspy8h1FElmDsEMOevgl5xsCo9ryCRQmjk1bB8pIpXhBovB6qiOf4ma2k-f8yFdf9P72fChjkGIeqK2LyZpybEFRGzAiHO2-dTjY9ApsgVCoB5EU5INM_i5-NnkpxSmztpH5vlnNagf1VPQa6uuHmesGb2LFf_0L6blFqsly93cce1vmrpJ9djAAjLWUMhiZxFApw0pzSl3_6PeHMx0Fob4upC8vaD6dXXvq_4zYmFBHOT_zx-cHLiZzKIOBkb9oTuN988Nyc9rrsTanm_VfITuuGPDwWVdItVFK0hhWCRPVZxvSQK6iUzIooFV2fZlEBdjPPSvl6IHxmITbFj-m0hf7zKjeR12sUzxglXKGLrVVCbYAooDMwfy-kwWDDLsrOK0r7wPBiAAfP1P35wKljI60r9jed2BuG7T0Wx-UeZOVAK51qArsKYUwWiYGA6pZq0c-g-TS1cHPpiz9lKKP7S9wtnpYmLPDxofuz7_uum3t4X1NsTzjqNMSiUYUS5wpdwRcdw06Zgf56nkuwOqQg_yEdyKGFSilY3-R7QAbVovpD8KOkB9jeP5fwtyYNWvxooJTUfg1euU1OwpFrZyB_0PY-uKYBtoPyS-truLDQY_nk7EIhRQoRzoFFYMuGk054v9iQnv096VIAVOsZg9dz-NDLu9rvgpPNQJL1yhzpka61KlMDbLBFkwy0Dma5nRrQ.FO01PDnNFztEUwbiqEeBGS5sb5TXpXJCgeNXT5rBI4UVf5E0PwwxUMpfk_GNO6VqXBwKPSGNy6Gygk0h3zM5Dr5-UVT19c3GGEKxRfs7hxGWDmBxEtT7Kat2ivIg1k37SftkgEILzY-Wci3Poqp3nxUlu1jIf__YoB0q4n-DNS2S1uMHZ8rYDUJ-5GIZeAeshYaqHyE
      rows: 2352 216 map[s001:31 s002:9 s003:120 s004:39 s005:1 s006:113 s007:5 s010:30 s012:7 s014:2 s016:120 s018:2 s022:60 s023:5 s024:122 s025:60 s027:13 s028:4 s029:11 s031:28 s032:44 s036:6 s037:28 s038:4 s039:97 s040:43 s045:42 s047:90 s049:15 s050:22 s054:73 s055:5 s059:2 s060:92 s064:76 s065:7 s067:6 s070:46 s073:7 s074:45 s075:2 s076:18 s077:7 s079:110 s080:8 s084:1 s085:112 s087:36 s088:8 s089:121 s091:15 s092:120 s094:3 s099:31 s100:33 s102:19 s103:4 s104:15 s106:103 s107:2 s110:21 s111:2 s113:3 s115:3 s116:6 s118:17] map[2024-03:2136]
    - walk: w00002
      kind: count
      order: oldest
      epoch: 0
      token: BDq5fIKbu7yr6hejXKC-VYP6uYO228swQmB1Pm3AxyuxNzeub_ycju6dPS4_DtT_Sl_vrhyr_UqMs0oqKRQ8maxpkjjmI5e9a2_w1GrtmSdUbFYQR3ggwEZnkAw65uIP7yYPV98IqQ8_-QvIfXmpnTiNETADd8sU5W8E7C5mx6W1kNfsiULcYWk_kAgImBhez6IslBeXhXSQvUtv1eE.YTy1T_uaK92oTS9q7k-Rr1fz-NhL4oylsNjyBQ
      rows: 110 0 map[s060:92 s076:18] map[2024-03:110]
    - walk: w00004
      kind: count
      order: interleave
      epoch: 0
      token: BDq5BBcHgzpWRmFWBeHXu1OccW18ar0ilfst45I0GxUvLIIfOrpIanQoUp8pma5eznn_rJhg9QmbUYMtnDEWY3i7skHodRJHOhJjC2MpJojc8lFBYQqRYZmq8N0pCFKQKfWSSD16g0ZEbRuUTy0TNbjNzXI6kaq5gY2pGnIrMNSKODOd7WjE9a61EGXYi1cFwCKVOjeEYjzadkYRCv_TMY7EcjpgUhae6H-hfbDwdT9fL33hDWVB8dmxU9PMWnXYnBaqr-Z8z_3FJz6UeNqgEtuVup3TAXENIVhZKliuL4T492ecGjyPEwOr99G4WuwOKaN8H-2w6LJbZLmhAgjhosOJjYQxRzR5hGOoia12jyfk59LNVIbsSRXFoYpiFKJT8qnJ4d4ePCdLOqx27xezB4Or4OJJAZO6yQ7E2zVLncWslrjecnz1s1Eq2ghy2UqzfBFTD8xknTdsNHpfyEyVmGjw118cLbjd3Up1fPaYf599RFFk_jv1LsR213yzO_Qk09aqoYXHeEFW-eLvUuB5l7doNMWN9LzYdWjX6Vbz13ByUev8VxQXI0UHGVYIzV4ZbjZMTCm4wzJuFHhMS-rskmtoybMdsiap04F50CCEON5MD1tpP3QqNCZrUCB5twfLELUvRE0Qtv3qPPhshyN13dCtBrKLs7P87xt_nRI-od9PmL9KEt7mFJFxykkA7KPqhb6rm3ztG9b8DuYpTwY2CnC0g_CWBV_vXCN6c8wa4MFQpL-nhHqERc8AyUvPI_mhv-k5ZT3ZltUSBHZKOMkDEAe6UxDnaJ7PeWd97VD8OeSpVI-Z7bFecJi48ylMrVxG1PVNwx-Qk0whJ3RFHZax6n0.bF0ttlxv8FoBL2hzJ3Nw1VehPgqJqM9K3ijcEyY7-sqqPFlypt_Q_zpBziIFCFa_VRE8Tg4_XpWMxJ1FSIURVCGjD-tyEhZNXSRS942iNeVd07Vpc3RcZ6wunQCCsRouffeBEFA0
      rows: 1450 117 map[s003:120 s004:39 s007:5 s010:30 s017:63 s023:5 s025:60 s026:9 s027:13 s028:4 s032:44 s035:32 s036:6 s045:42 s047:90 s049:15 s054:73 s055:5 s057:8 s065:7 s067:6 s070:46 s073:7 s074:45 s075:2 s077:7 s079:110 s084:1 s088:8 s089:121 s092:120 s094:3 s100:33 s101:115 s103:4 s106:103 s107:2 s110:21 s115:3 s116:6 s118:17] map[2024-03:1333]
    - walk: w00008
      kind: count
      order: newest
      epoch: 0
      token: BDq5jfQYkUq3DnXN5cJZbaH_76Eny0NM8VUQ6Rqz_neMzV7EyV6vl6J9ipzjpfn-_pv6g0fuyzLQrTplUMnNa3GBfrE_1Vj2EmWWpqHNViaMpNZdsfOuwllWYD-9nojQRNKs1DvkEJJw7vQPJk4jjjIvebH8UHuKmYcrKwX0nN9IXhsp5yP6yVqF5I6l.cGPyHTXHcGthpbqPppEKyA8O_QqgU04q8VHC2A
      rows: 58 0 map[s040:43 s104:15] map[2024-03:58]
    - walk: w00010
      kind: count
      order: newest
      epoch: 0
      token: BDq5HWb_6mR_wCAms9IyJhoVooIsjdcUPvfvFDv5XmTxb64QmsQTA-yI-FQo9I1ew1XNU_a_eQzDq-EqOYPmp8o71D7hx5-pp14LteZTmZhUJN5vNsU9eCLY7jdB8l15o8T7_QFHNbLCFzQ5cxEdJXYK.AedG0uovArlR3kyR0jpw5xcjeajyie6mQ-SYPLg
      rows: 130 9 map[s012:91 s084:39] map[2024-03:121]
    - walk: w00012
      kind: count
      order: newest
      epoch: 0
      token: BDq598L6NXqpRYq2FZMXTgDoX2GFuWLHSPS2uazbHdC6QpUvssMRnvzyRK_7dWZtsi-7Pb-TSR-UzFf1X1vNuY_dOl0QF65BpFKoa8qe93NqDjM4r4nFp6dlCIg3o1qD1HnqISDJdI1j11GV21ad7tqPJtAlimBrkC8m7BspppoubyHu-qo8bH2Fqz-sIVLwz80Ntd-agdnsPLkS.V84dRh3MVoa2JznH2KWYOP8C_-eLGUd8fEhC
      rows: 43 6 map[s031:28 s049:15] map[2024-03:37]
    - walk: w00016
      kind: count
      order: newest
      epoch: 0
      token: BDq5w0rq23P-x9mbyWHpNUx6BJHerb4ZTMrWzEUn5yDMiH9h8LLrT2vqtDGLxasFxd-IDSy3mP9GXijoUlpAhxr571Bqd0gmXqXUVAliZ04Spz1eJNcB1Y3ucIFJEkQtou3Gc96z-MZbDEFt0fyqVxvzwrIn8CE.ZmDS7FKVKgYrW_VdJc58aA72zY3zpV_Z-Ow
      rows: 44 4 map[s014:44] map[2024-03:40]
    - walk: w00018
      kind: count
      order: interleave
      epoch: 0
      token: BDq5wqorVn_rB2UZLLbkS08m6ohNzz95hWtpKH0ysrRlNbqJtvc0AZIJw-i3kc3FfQLg7PVamvYmpXi8AW2aMBme_HoHK5rVXgz9BK96y1FbypjNu85Kbh4btrkbeDK9MHYahOWr2ocLVPdIlclUkYr7yec.ceQoTmFyhvYIqEgfX7eoRDD1qhtKWHMWjt2x
      rows: 33 3 map[s007:5 s037:28] map[2024-03:30]
    - walk: w00020
      kind: count
      order: interleave
      epoch: 0
      token: BDq5QfZDNsaiBthWX6PZQQbdr04qKY39Cl5ENeZQP9Ghhh8f8AItDAECDQmz79NRPWzRaJIk2kKf3UzRrVYrLyLRMySht70v4dvjWCTyi_je__K1iLN5jKyGvRqfkxOyJJShgVQAoYw6e9g.VKOoAvWQsVh3-J63p3C9KcTptEZebOOa3GyVGw
      rows: 74 0 map[s029:26 s038:48] map[2024-03:74]
    - walk: w00022
      kind: count
      order: oldest
      epoch: 0
      token: BDq5SZbplGCc1Bl3lWaN9TB9nVGANT4QIcOBNTurQ3zIddkyYLyDi8vNhyhhDzqgmKnvgwqaeR8-tUitziuhL26bZUzzOoJyJrfEpmsmwY6s84LWRBpaY-zOjPeLKQeBdmjb_Wbgi-IJCkfUFEXMe2p3TAvDBtTOkHDnXoVR2YiC6VBKLVw.RI0WXWm4QfqFfiKx2qNJpjNNnt_T6d7q86tUxZuT
      rows: 55 10 map[s029:11 s032:44] map[2024-03:45]
    - walk: w00024
      kind: count
      order: interleave
      epoch: 0
      token: BDq53HZ0kBEsGPJGLB6PzQY5286MhFWQkvYCfdmHoAHu_PNxoCHiVMKNrqFGKDq5dhsQcaa4vCSjiba9aaJ5du5elX9oRIvbzbDiEXIXruBtwtZEXDHtNQ.1YbyXxWbMphWCA87trnynxs8e1C2btLITTg
      rows: 77 0 map[s050:77] map[2024-03:77]
    - walk: w00026
      kind: count
      order: oldest
      epoch: 0
      token: BDq5sGW092OV4lQUBvGdabnavPt9rLMrgxhUp9x9m6MXE_SI1bqrvrqIYRSTj05410JcyZ0-yy4md0nkWBXKQSeFF7bGlfEMlBcz5oPCHJ9ui5vRn69DMBCYFPiS1uQXqxh8cwm40lRFre0vGDyzffSDEBAOcw.Qo_N0uCgLrwK6MMs7ah3_LyuwkhlTA
      rows: 73 13 map[s054:73] map[2024-03:60]
    - walk: w00028
      kind: count
      order: oldest
      epoch: 0
      token: BDq5sIoeMaTAfPZDG0Q6WaM5pjQ50haGjIiy9qVMC9InWGk0DuxW988T9SMEC2YyND1r61Tmn1eLcrMlCQsj0IEgUlWkOhOtTNV4Jko9CBQcNtONVBoVQkVcs941EPutgOCBlwc8BQ3YHNwkaLo84zdQYGcnh__uNPbFKz7j36YdtltSS-6c-Zd2SmDIbhBxz6up3vRtgBS_.oSvZJpCiiDz4TbiANimOMEeFYKy5RkVHEQKy46xaZg
      rows: 124 18 map[s018:2 s059:2 s092:120] map[2024-03:106]
    - walk: w00030
      kind: count
      order: oldest
      epoch: 0
      token: BDq5u45ZcdOKcUydMMq7-waCRLGG8pMdUp8iy8ha2m44TBLoHCxQdfxcAaOM8zffOOj92x0QM1EV5Tee6SyoplOZkddhl_mRoHaBMJqTeHIuiwZZYlNiVwS63J1778ZHpX-6b1gLilqxUzNk0XqhKirbM7JPKp1-Cjo.czUZTIiYbNz42U2BrYHv-0xamr0gxaGBDNnCnYYp
      rows: 122 19 map[s073:96 s111:26] map[2024-03:103]
    - walk: w00035
      kind: count
      order: interleave
      uses_gateway: true
      epoch: 0
      token: BDq5nv_3v4ArvEaTF7ZWyyrKiBIr_X4QrF0QUq2qy8bs2NItbBBmY4Xtlh_oZ5i1tI5irVJoqT0yut_Ro0KK_ViYQU13BWtHfbQV7M4KyNstVMevrjYYxh70hbTJ6tvbGUSKqZz0s5E42mQw5nCjdNkcUQ.KZQWPxezMrN-l0zoEKtoEoB3L6QcZ_imtqZA
      rows: 16 1 map[s027:13 s094:3] map[2024-03:15]
    - walk: w00038
      kind: count
      order: newest
      epoch: 0
      token: BDq5L78XQAAVoQAOYoFR10XykM_hyD5M2Bmn_xS81X-jnyi-oVu8yTyy5A77DRgAChuEJWl2WW6abaxL3LmddPDzgJV36Tp6jpImezDW5FsHUNrGKwTZC96oyGdvTv3qNFboVXs2AVX_p3mf685cxvY59QqqbEtVEC2uSKEaaI4O8gsbU181.ZXKWFXmdbMJeA5fYVceQ_bUTPPUxLimXsEV7Xg
      rows: 94 0 map[s060:92 s111:2] map[2024-03:94]
    - walk: w00040
      kind: count
      order: newest
      epoch: 0
      token: BDq5kDBr0vK1wwa1r1sEKyHI5SpqckDNCbcFjtVSXPpGARwLUzF_PZgzBr_2VQM-lrcuO6wcGRICE_k3sXNhAETTX9tbVJNs1m7WtrYXvUxyP_cYGJ7-DNdAxWH9ffRRp3bu6D3z3HW4uYJ3xh7HJvnSqU27rj2A.biCMQz25FvvkzR394qBuYx_BLNUEqvnCP-EcKco
      rows: 226 16 map[s054:84 s107:142] map[2024-03:210]
    - walk: w00042
      kind: count
      order: oldest
      epoch: 0
      token: BDq5GhNkkQ4pi91wj_QGcdP370lBAl2eyQSlXiIeYa8Rm_Pl7M24vntGApvbkPQrtVJ8w5eb0R7su2hjno3mKDXYofXtLRWXBlXoerISJBGUFU8kGYlGq3kaiiJsRGbCVfDr01PuS8er0LMG90M33tzV08UsArAhkTBPuHrBaw.pCG1NBFGRyzxxD1Vxko3QpFY1_DtqQFmd2Y4fw
      rows: 173 0 map[s040:137 s080:36] map[2024-03:173]
    - walk: w00046
      kind: count
      order: interleave
      epoch: 0
      token: BDq5mjuuvyspW8lPYAocMPT-cbErjnxjuqPT7y2FhDzIUMrIdEYxWYzrchM0MSlACouD8Ao_huQsLcSbqW8a72Vq7egQLRB142hT8LdiFsWSusn28WjGR_yP.X38YBRtUQhNrfKYbmX4Qf5qZV0FBqQ
      rows: 135 18 map[s092:135] map[2024-03:117]
    - walk: w00048
      kind: count
      order: interleave
      epoch: 0
      token: BDq5JfEJggykY7-FemCnVYmQwfbtgscnu3LBPo3IrJkvi3tmVsyGYi544MvBEEBGwFMusedJqSOMfT14M0yy2LT8_-OFfaRomoQBEq2lefkrsiiZhfWB6Zl3SkEAb2rllbaiTcPgKkVKT4QE7Q.hfztNDB1rwODxd89xcrQkPSc1wa0q_paWWc
      rows: 145 0 map[s036:145] map[2024-03:145]
