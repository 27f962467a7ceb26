token_key: fsk1.vKRUmwGHICjWB3aeiQQMkKw1bNRisvS050VarPweBio
config: '{"auth":{"mode":"none"},"listen":"127.0.0.1:8080","sources":[{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"opaque","null_keys":"none","sortable":true,"type":"native","url":"http://source-0.invalid:80"},{"cursor_type":"offset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_page_size":1000,"name":"offset","null_keys":"none","sortable":true,"type":"native","url":"http://source-1.invalid:80"},{"cursor_type":"keyset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"keyset","null_keys":"none","sortable":true,"type":"native","url":"http://source-2.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"inexact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"inexact","null_keys":"none","ordered_by":"-time","sortable":true,"type":"native","url":"http://source-3.invalid:80"}],"token_key_file":"token.keys"}'
walks:
    - query: zebra
      order: interleave
      rows: 70WB749nTTZGSYORzDD7eI0tYWNHwz0DLLZb3CnmLlY1bYzKgM-a-XG5L_ogc81AT6d9cX8FA5JiYhYLBOT4pibhO1oMKHDPkGZJyXwCc9e20zHXYVgee7XeQOPMzol3MAQBrCV0Ecp7KXQny7lsYvwln9tcMQLp2KlUpvTnQAuspM7jemTGbRGT9adBIBryfOHY-N
      tokens:
        - kind: next
          row_index: 4
          token: BnCaJxJ97U5uoCXgp-Gg7wkbmPn4WEHBD42ThZ1sr0rVZE4vOAqqXc8_upNb8JGQ66wDOfxZ31zW_3e6C-M6MMZhnBevzaBcF9AiTvMctvEW3e0SjFgUBEFSNwqh9uiDkGnnokydm135viZ7BIPrmgmkDtZ_YLzm9VLjd0H_LSHA8N8z0kocKIc0GTMq2AP6JBGhsXEgw8lbsAmSx207G0EtZGMlTU1Quu8UJ8jYYwcCQ9ecM_V8KHYEtTk8Jr0egqoz7TgPWxBNwb4rGts
        - kind: bookmark
          row_index: 39
          token: BnCamFya6MVFh8XlDZcXbhDfGSaREbriIXbmHDSEfFqjTrwPX8NL7jXZFTBEUSuePvkwWo3Ag_T5csthsxY6BLNzVTXBFFxuOyfqKqmxm0ifN-HwUyVhvY2Dk2D0ASEyiFkQ_2C3R4hk-s3zjSkHg3O0lhtwEwiWLpJvvH1pa5lDtp4F7fe0N3RjNLJMZrFTUTSmyrQIDOdoO9ybeJYMVn6bz1vB249hfokoH1b21mOcUof_WBWvZvgh1hIZ4nh3ZF7dRZC2vXzRn0nTUr21PSR7OpvyVobnAHEJb9KIfVHacLDkR-KHasTzujFmM1LFdz9cFkgHgsIxBloWJSNG9U--IcNTTsaoFuZFjz7HFUHqzLx6aSJ7XmgxqSyR_xCNiJeWOJ8sRGpUABRQb1HwuDlgPhT5zg7CO_lzik4BjAWsQ8N2
        - kind: next
          row_index: 82
          token: BnCaoBDMPzZSSqh_iAXWl1kEgbgol-u-iknfoktxG_Hg_yvr63X5PhwTDnnHsV_n_CB94gKc5rOlToktO4ZZZLJyD31RojMGyAgvo34DQVco6hDygPHGI_SmaHOXqjz8rzttft-M7-VZmZsxblLr7XlpJ3H1OwirEu0UL5jc991gPF8CjYR5G2iy_6xTB_vPil7hbtRYnSjgIVvPPQunOHF-uFEqN7UyshyzgcyQadD1kKiuPjwBWvezN2I8fyDo6I81ZwPzrzllzvqfQAktSsVjHK0
    - query: otter heron custodian:bob
      order: interleave
      rows: R524T9bmgunJi031QvMz5X1r42YfsFsBOuDK8jk-zWlNDF4DuD5118R--7K4gPbRU6PDYX_Tx1G-FfNXqqzy0nYJdMhV3_x3DbYRIBd86gONBqEtcfNAW9fUGbq_fDUkwck1xH2brGKkkKXzKKFCJLdX45GF8Bqagn9ltEurz7Ay42WM9loWomJZaHuT4bXMlOh9AZgQ_sNXfs_62t
      tokens:
        - kind: next
          row_index: 4
          token: BnCa2TgrBXURUZB4WP2miVwA94JRd0LCv0XbTxH8MfefreRGZXg7qsp2Or2SmOejZDpiZxZibg1M_5WNS6ZgMlxUytXcEeIoIh-Eo2psvh6l0-75x1sQT7vA1jKwpb7RCsHlu2qDE5OiSaVE0B4YG-OV3FMeDKqihvAupTfDm2DmyMeOhWg8jHX7JGC_yBt6tl1cA6joFfsnAGcyzIuVEi1Ok-XBvP9kVfJ4dJIL5FKF21oXWpCcuzDTPFP_Ywnp5Ugje892qmlNwQ_GVn3VG_RCpuxArYjKGJE
        - kind: bookmark
          row_index: 42
          token: BnCaxtVzn62dFv3kDIBkRguTF020wGdZqeAqTrwJbtbvGh-E4yzk5SSU8kZHibdQ23RcZBLlLVIDEjkqMixY2llQOIuVw0dtMJolC3Nbg3kF0ksfGy_u8Pz6vQYvwyqLn-Y_499wNVDZT6eU2K29GxfMAUmkb_8x4lu1Gl4tRWMlHmyJvGRlg1loNHw4gqNPBM6hWtph18M5fCX8NC3-jDsuoI1R6eF3itw_7Sdymct9w_jU2oqQAZLrvKHx7GPjJcQzNQeQuAt4CM1vTsoZtA_oPBREI3p8n4mg2XV_467T99zQ0BtSASTvUhpLEy0OvZRGtjId4ICyGh9KK86GMz_eLtmSt4ejyWvIja6dhtboqe2PgsoA8TkGH7mFaw
        - kind: next
          row_index: 87
          token: BnCaDq9Ql2bnzoXRxlakWs5UoN3M94XMANaxlSTtvIC82i_w2wXaCqzsyv5D7gxE2fkgmUChRMSkNnjTCqm-8ls1wgU1ZmV4Q2PU2VVyW5mp7oU3box-EdfpKy9fB--KnoZfy9F4tsxoenhCAMHXahkkclj8PviPfeMPt-nGfDp2N0321d1gnA_mL27poBLvvDFwRCZvoBP79sGBDZlaq5PPjv-xDrDXUsA6A8O3pj231QJ7hR0BHmfQh_0d9HoNEZDoRnGLbSY7Ie5BjwjnqldD-Rl84cAGxv1Vdi3jNhi4
    - query: otter heron custodian:bob
      order: interleave
      sources: [opaque]
      rows: bmqqzy0nYJdMhV3_x3DbYRIBd86gONBqEtcfNAW9fUuT_sNXfs_62t
      tokens:
        - kind: next
          row_index: 4
          token: BnCa8FRuJkkysxjAvqjarQtDS-HObAll8D-xbzTNn1OAtCNYJXeJYTmz4NiZnFG8SMn2bVhm35-9EEbOoO8-EZzU80CsSRrYWw48ETv99kg3qq4jit6KHKEnB5YFe7QMODc6Dcw8d2ophDCLEf9q_rnM4C6Ggq-E7g
        - kind: bookmark
          row_index: 10
          token: BnCaZG1HHEwqz3GFXN9z9ad_Wcnxa2hFAhFrS67imxWKBZvhqKprPMQpTvboFrn70TQOjQ6zLQkr26Gl6d7_xBnMWmT4ICZje_rn3TiDCkuyCwbcKxlAMhGEy_Ltu-SF_eV_7zUJBrCzta0C0b-TKVRUGUQTYyjffQ1Yi3WBRf5nkVy1xZKgMaeyDAUdozpMCvF-HEBVed9nPdL3l3Np69KO--CcrdiGkwvJxli12CL5X3IoTw
        - kind: next
          row_index: 22
          token: BnCaiLiNJlqBmc7XsowNklIXgv71Ic-bnac4ZLRUxSEGtf3Bhy78bAQBnBJk2aHSSJ4uBzacEnjs4xS6rtHX7S3Rxr9YhCfQ90teuSVoMoQpMNgGrkVnYv3gSZyG8SOWy2RO3kVz5GaLvcbRXcZG1xpWuPcbyij3Gg
    - query: otter heron custodian:bob
      order: interleave
      sources: [offset]
      rows: T9DF4DuD5118R--7K4gPbRU6PDYX_Tx1G-FfNXomJZaH
      tokens:
        - kind: next
          row_index: 4
          token: BnCanjMqY3KwXMunE1uOplpaY9c-9Xt6lgQE1IsHQw_LWv65oTRNkjufkJ9a9RUwX9AXMLF7P63DYZojwyQsGX7fj5soSYYdS6kfEQ75oV6Jv_2tWn3GhdaE5tmhOoThuoyl7kggk59I5_RPj85yTZF9Bs2vVFEJz3ubgrHGEQ
        - kind: bookmark
          row_index: 8
          token: BnCa7QrE9pn6imUfp-cnVfAr9rmroTu3GWf8fBMCDaZHYg79m7gSZz1l4u0T6qStQzKPdAPiYo5cTa8c6KzWKxAVfqnSpFC8N_ks2EArqQSOwl8kFzJHHeVhqDGYyEFirYsBeMFrDT3OdIewRuO-Nt4HLL4YPbCCQ8K-diy7N28hbfcm_mx3Ot8ZstVQE2DIMisNc-CQqIDFxoQIdhDDEFEIVc1aH4xUziK9eE3mThvpKbqa1WqL8xFn
        - kind: next
          row_index: 18
          token: BnCaIEDpUM1Kuo5GF7JvMys2RSK_cCMhVHxo_khmtkU7EMOX5teHbQigHU3TSmn6TiNWcorP69w6YMq5ZIPU9rDgoHg_OCskqklEqyMRlfJe4C_VmaV4pw5AuGCfp-2-hFi0BKkW4AqUbVH4foB9fC0lUi9j2-p4CZg
    - query: otter heron custodian:bob
      order: interleave
      sources: [keyset]
      rows: 24OuDK8jk-zWlNXzKKFCJLdX45GF8Bqagn9ltEurz7Ay42WM9loWgQ
      tokens:
        - kind: next
          row_index: 4
          token: BnCas_eaCQJRsYjDF0NcRHxCZsIc0m_zw2DeXFBdM10j-kf3lR7HFVVMBEbqBxq8q5a9i-gFpnDSmfqFcXnF0DZdHSWs8RYlVzcm26tl71ams9_LI3N5g2Fy6N50X8O0lUauqmWaB0s6TLafL3Eeoq6eTI6CrNUP
        - kind: bookmark
          row_index: 10
          token: BnCa5K5zOzmG_OIscanuqh76PwA7QA-VJY2eytTjNgSEN8wdegEW9age1HaC2nufoLy_bXOrAHiLEm8uGDPMyBcbfAsPioXDKMx45nnNKKwI5m4nABILgxt2C8E7APOKYz8UAZdno0fQ1pt92y2th3DcAHl4kQoxqPmUI4-VoURAPlyN1VPo03h13lzd9goyux_fPwAxCFlWHB5NKnlozzzfCdvBtTskrn_JXGvGVbMMtJXM3hwG0Q
        - kind: next
          row_index: 22
          token: BnCar1oWRPm4YLjaDOceUEz7w6CKKSzr_82KrvcHr-apLnpo9yP1aGRrUw5nml4r6RLDvTdG93hjgivo0xOhs37_-4ifv8s07b10tgweMyP-l7DyA-DPsTw-cp7Ol5IgRpIcbdcQByrvF7kE2HeGq8tx8_ygyaUyAFQ
    - query: otter heron custodian:bob
      order: interleave
      sources: [inexact]
      rows: R5gunJi031QvMz5X1r42YfsFsBGbq_fDUkwck1xH2brGKkkK4bXMlOh9AZ
      tokens:
        - kind: next
          row_index: 4
          token: BnCa1dvHkCgNgK2ySeeJBt8WK4-wumNBk6w8TKuxLnLGs47X_dnS8rFifanAlCGTHyynjO6n0tUYwZslc2pvcxFcMg4cSDTnnpTlO8a0NTVo79zWwUm1V0aTYbMRXhUTYWCL1_ijFcXbeVbYh3d_TZdeYs172XIEGDfAXJdFCA
        - kind: bookmark
          row_index: 11
          token: BnCa7Zjb8AHmZ2IftoFuuKB_1qMb2Omq3B3d3qiD5LbKN4BTNxWh_4o6AmEw_egIpa84FahMLoeStaMlfCPS-XUcd8KbTUm9W3Tsg34zwTZcHUgQhw3dPrK_5FUkj7N-UTvj_kIMN9qRF7QCkRTxMNHPC-6ZF070THfRJ43954UhQzxektAY7NXH9Zk18GjFN7kj30z7vSnjSRPC6sdaFZqcPxjA1t6ViQ3_vHLXNUAEJem4uUsZa5S9lw
        - kind: next
          row_index: 24
          token: BnCab799vPGAG0JUGSTQ-bEz1lMGFNKZPwuRhGHGL9Fm3oaD82aZ2eOKgQG9CWEoTsDo1W6fpo_RNgc2ykT-UPqr5T53e32zlCxFMC3j4feJzRsARVQ20PsYFhO1Ce061r7_ypbbjXEP5f_weEHJfEdFGX6l5SEBzORnGZ7_7rM
