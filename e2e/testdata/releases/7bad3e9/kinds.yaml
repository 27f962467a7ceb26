token_key: fsk1.RZE_eGBZoEOtkBha4Tk4GTtW92110AAOMvQMrNlsyhw
config: '{"auth":{"mode":"none"},"listen":"127.0.0.1:8080","sources":[{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"seekable","sortable":true,"type":"native","url":"http://source-0.invalid:80"},{"cursor_type":"offset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_page_size":100,"name":"seekable-offset","sortable":true,"type":"native","url":"http://source-1.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":true,"http2":false,"max_cursor_bytes":16,"max_page_size":50,"name":"seekable-fixed","sortable":true,"type":"native","url":"http://source-2.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-short","sortable":true,"type":"native","url":"http://source-3.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-ties","sortable":true,"type":"native","url":"http://source-4.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":8,"max_page_size":200,"name":"seekable-shuffled-ties","sortable":true,"type":"native","url":"http://source-5.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-untimed","sortable":true,"type":"native","url":"http://source-6.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"inexact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"inexact","type":"text"},"time":{"pushdown":"inexact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-coarse","sortable":true,"type":"native","url":"http://source-7.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-descending","ordered_by":"-time","sortable":true,"type":"native","url":"http://source-8.invalid:80"},{"cursor_type":"keyset","fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-keyset","sortable":true,"type":"native","url":"http://source-9.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-projection","projection":true,"sortable":true,"type":"native","url":"http://source-10.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"exact","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"seekable-long-shuffled-ties","sortable":true,"type":"native","url":"http://source-11.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"ordered","ordered_by":"id","sortable":true,"type":"native","url":"http://source-12.invalid:80"},{"cursor_type":"offset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_page_size":200,"name":"ordered-offset","ordered_by":"id","sortable":true,"type":"native","url":"http://source-13.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":true,"http2":false,"max_cursor_bytes":16,"max_page_size":50,"name":"ordered-fixed","ordered_by":"id","sortable":true,"type":"native","url":"http://source-14.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"ordered-by-time","ordered_by":"time","sortable":true,"type":"native","url":"http://source-15.invalid:80"},{"cursor_type":"keyset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"ordered-keyset","ordered_by":"id","sortable":true,"type":"native","url":"http://source-16.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":1000,"name":"unordered","sortable":true,"type":"native","url":"http://source-17.invalid:80"},{"cursor_type":"offset","fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_page_size":200,"name":"unordered-offset","sortable":true,"type":"native","url":"http://source-18.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":true,"http2":false,"max_cursor_bytes":24,"max_page_size":50,"name":"unordered-fixed","sortable":true,"type":"native","url":"http://source-19.invalid:80"},{"cursor_type":"offset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":true,"http2":false,"max_page_size":100,"name":"unordered-fixed-offset","sortable":true,"type":"native","url":"http://source-20.invalid:80"},{"fields":{"custodian":{"pushdown":"exact","type":"keyword"},"mailbox":{"pushdown":"exact","type":"keyword"},"subject":{"pushdown":"none","type":"text"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"to":{"pushdown":"exact","type":"keyword"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"unordered-short","sortable":true,"type":"native","url":"http://source-21.invalid:80"},{"fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"status":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"unordered-untimed","sortable":true,"type":"native","url":"http://source-22.invalid:80"},{"cursor_type":"keyset","fields":{"amount":{"pushdown":"exact","type":"number"},"custodian":{"pushdown":"exact","type":"keyword"},"format":{"pushdown":"exact","type":"keyword"},"text":{"pushdown":"none","type":"text"},"time":{"pushdown":"none","type":"time"},"title":{"pushdown":"none","type":"text"}},"fixed_page_size":false,"http2":false,"max_cursor_bytes":16,"max_page_size":200,"name":"unordered-keyset","sortable":true,"type":"native","url":"http://source-23.invalid:80"}],"token_key_file":"token.keys"}'
walks:
    - query: custodian:carol
      order: interleave
      sources: [seekable]
      rows: C8M_OhKM_OTbkv-J3PX1htEr9h6cpXJzFEmwLbzfWmHVdz7Lwsg5Lxq1pAFRcOyyyYQGAX6t0YvGdG2yqojBJpBMkmfTG8kqLtqXBlYW_NE2EEQzROYXTQXKSkkyyyycGr5uR25DkiLizjPraNL4Iew7iivHvpEl7UlE-aD6zK5Z572cdlfnrrvW3ahZG4Gl7V1nGIMz9hsZMF9rr1Tdr-1xw2P6f6vSTrGxMfHE6tfiydAf-VEUbG2C9CFwIkWp5mqIzCu-Jx3XuiuUkqSBGOrEScW1VyjTDRfAjyKIPxobpKgjBLE89_JM7WavmlSwyCs0bfI2PcYCEGJpBtmrSTTgD_FRo0BUAzp7CBo3bxZd9jy5NK9sXWpb5_2dNIUtHmGED4WGMSvMmfsSOItWiKmdanD5E52jR_McMrML_Ri4iCfODfOVDfzXmHxH-fbtZgECk1WDadTAVPf_bBUWSGhfxZnIBvB9FmJGk9LjCoRNjfoy0iCoE_FgJoKm0-iIKt3gg4oLwjm_YRpmSSGPHswnAW4nWsIyF8UT905kqONww-G1lwYjBtPn-3DVjihDR20d0Sf_h_ceSILjZam2sOUn8hf3mGFtbfVz-p6GVVjTbfmG_44D1hdVOBV0wKVqfcQN_vWgUPNhsFI8PdfYPrKCRKgPXe-fsg7IpLBpeMSU9cVs26rPHAVEsHeCNpjaSBkd9snfxgoo_oAbJLAe07Revr2ci1iO2T2JEddBA_Ib7grk63E9h0NTaKaqaCelUtwkfFXIC4HrJy5wGGISY3n695MX-4avk0eR47oUJ6uZgXwceNyLYlvaHtU5QjMmQXdSpkHf-FWO3YlSDLfW74Rc7iVjDrhY1-voenVUItyjLjz5GavzdMlsxpxuif29bsLb0BxMCIP0kakvScU2NW1Jjj14s-elZQUDBQrN0P5e7jEai4oXOea6xxyhl4BbQAJhSgz88VNegVju5qPIeE7jcoNk2yIswW2FQ9yARMvzUdM40XZwnP
      tokens:
        - kind: next
          row_index: 4
          token: BMrltr9SN5JrC1naPisLQtpfSg_Y9bzsjLHTjkYJJJAt4yKL8XAOupjXoSqwAPDCK2EQCORctjKkmW8yUMCMPCbyrT8PhKTTeKCXscvO6m7IycrMqtDK1tKMmW14
        - kind: bookmark
          row_index: 202
          token: BMrl6DJnx9d0Ex1__i1Kwp81WAmIgEMZr7TjcaJiPwDvhMpYW2ExZLNQAaJXvQGrXknc7XEN0eIy04KW08H1wiTQScK33L8fYvRWOk7mUwoeXB0dT6djRGKjM7seqg
        - kind: next
          row_index: 422
          token: BMrlsUaybK2ktAWDr1mkT18hAYzBtx6RBVwEoX888MEnsp6JPMUmbPfUeCp7hYnfbGCljBHTH3GfcVWK9PRG2OYnKMnEDYNxAanqF6uWEeesT5G9STp9EXj6svgSDO0
    - query: custodian:carol
      order: interleave
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: C8IJ73M_OhKM_OTbkv-J3PX1htT_ja0-C4MgHwVdeZstR36QrcRsgE-UAo1WUqaZZWEr9h6cpXJzFEmwLbzfWmzF5EniJCghpUifDXYGSxGaSRb0YDpAxSTdUvfgf8HVdz7Lwsg5Lxq1pAFRcOb16RZnGSQGFLb7HX0t8xGEtJHJBN4asz0Ixqg5KeyyyYQGAX6t0YvGdG2yqowyH85C115AXll9fxznmTaCk3kBHvexmSVdLFDL8djBJpBMkmfTG8kqLtqXBl1q9ZuJCL8HsiUMJ1yy8-UI0chUE9M1noVqHiqqkbYW_NE2EEQzROYXTQXKSk7FpxxHc0SlyjaJMwnkgeBOdaoGqK1rm36eyIJNhLkyyyycGr5uR25DkiLizjyZfzYXIMI6ddHFHhDY7B1CbNApuTKJP472R8aRzWPraNL4Iew7iivHvpEl7Ua7a4gfzRvWK776e2eTN8U9uz5smXDRAXZ4twCi7qlE-aD6zK5Z572cdlfnrrWoqXw4gDY52Vn_xrhHFF1J6Y8w8KcJKeOdnFgBCCvW3ahZG4Gl7V1nGIMz9hzXzHTvu4U8hqTaQNhvlZ5yzR93KvQP380jJd8--_sZMF9rr1Tdr-1xw2P6f6dRdEIoWeCpSmDIFANvYSO8vSTrGxMfHE6tfiydAf-Vzz8DTHTziaNjeKK7iczSEUbG2C9CFwIkWp5mqIzCH2cPxKRpsobuvo-ZXetwu-Jx3XuiuUkqSBGOrEScYl45VsjFip0aW420uNp3W1VyjTDRfAjyKIPxobpKzxPmdfLmOjR2wBgjBLE89_JM7WavmlSwyCs0bfI2PcYCEGJpBtmrSTTgD_FRo0BUAzp7CBo3bxZd9jy5NK9sXWpb5_2dNIUtHmGED4WGMSvMmfsSOItWiKmdanD5E52jR_McMrML_Ri4iCfODfOVDfzXmHxH-fbtZgECk1WDadTAVPf_bBUWSGhfxZnIBvB9FmJGk9LjCoRNjfoy0iCoE_FgJoKm0-iIKt3gg4oLwjm_YRpmSSGPHswnAW4nWsIyF8UT905kqONww-G1lwYjBtPn-3DVjihDR20d0Sf_h_ceSILjZam2sOUn8hf3mGFtbfVz-p6GVVjTbfmG_44D1hdVOBV0wKVqfcQN_vWgUPNhsFI8PdfYPrKCRKgPXe-fsg7IpLBpeMSU9cVs26rPHAVEsHeCNpjaSBkd9snfxgoo_oAbJLAe07Revr2ci1iO2T2JEddBA_Ib7grk63E9h0NTaKaqaCelUtwkfFXIC4HrJy5wGGISY3n695MX-4avk0eR47oUJ6uZgXwceNyLYlvaHtU5QjMmQXdSpkHf-FWO3YlSDLfW74Rc7iVjDrhY1-voenVUItyjLjz5GavzdMlsxpxuif29bsLb0BxMCIP0kakvScU2NW1Jjj14s-elZQUDBQrN0P5e7jEai4oXOea6xxyhl4BbQAJhSgz88VNegVju5qPIeE7jcoNk2yIswW2FQ9yARMvzUdM40XZwnP
      tokens:
        - kind: next
          row_index: 4
          token: BMrl1cej7zgMIomWmsLoagJ-GKSpKaHGxq8PS1raJzmf9hU1e7vnZNUI_oKWWqD5WByBD38xzM9_fRqbKwexwI_jXvib95eWh_KAgTvfziV-K8Bl4rac4Y3Xo1xqWW-PCq3KhUvSNnpegae_KWRT2OlP4Z6eXQ5nmp8F_UYs_fQLc0pdgCzoYF8NXnsDCZ-NbvpdyfIW
        - kind: bookmark
          row_index: 302
          token: BMrl-x-ndzFErYdLIgyyUMIgouIVYl9TtD8qkRFtCV7jFscoT_5l20oTDhbqZ2Gu__zd49UwYm2McOME8dSuYr5auUoI6XNYmnGZCNp1SMEQv5zrmEjXOvv4FcnOX4zCfp1Er6cl0rhsz2LsiYxmG1H3_vVy-MstFew9lFOHrQNtgqA4eknEVrR0CnAy4fZ0Zti_zP-IZjcKuU5DEA
        - kind: next
          row_index: 630
          token: BMrlve6LY8gkymexez8uHwM-DIcbvfjGDmNbf2Nu8bKP9qkR2KSH7ejaJzID94gd_Uily8Fa_XDHIt3oMAEHk3XdzRmpBo-JL3VVYwoY8Q77_g3kesoL6XsFEFIoJJNGQHs2M9z3faArH0E-UnpcBCfJuXFk9X_rWeAfhP7Q9g
    - query: custodian:carol
      order: newest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: nPZw0XdRM4UdwBR2OjvzLmRMyAlZhvQ92FwWQNIs2yNkco7jeEPI5qTadfPmjugVNe8Vzxz8Sgp3JhQAuNBbl4yhhqxxa620OeoXi4EaW4U87ju45e0a0PTvrNBQUDZQels-14jj1JipjFNWU2SckvkaP0CIzHxMzXVs0B45FFhHLbbsxr29ifYltwXexuxplsdMvzn_2VGaz5Y5LjyjItgD-ZVUvobuenvow41-hYsoDrVj7iRcqX74fWDLlS3YWORp-FWoxKHfcPH2pkzSicN8eTK7dSQXMmQjU5eKHte2vaYl76K7vWyLeNzRwcgXuZJ6oU47eRk0av-4MX95n6Y3ISGG5wNjiaJyHrgfC4XIfFwkUta4elaCaqaKNTh0E963rk7gTzTHIbA_8DdBEd2J2TzziOi1O82cvrRe07AeJLAb_oooa7xgnf9skdSBYSNvjaFA7BNpeCsHVEHArP26DIVsDY9cSUeMBpSmHhpLHF7IddCpI6sg-fXegPRKKCPrfYWePdIoIMdEI8sFNhYXUPWg_v-_8-QNfcVqfzJdyZ0jwKgeV0nkOBdV1h4D_4mGMwbf38QPjTVV6G-pKvaJVzyj93bfSlFtmGzR5yf38hUnCCsOm2c0gBZaLjSIcenFh_Odf_xH0SKecJ8K0dR2hDjiDV-3PnBtYjlwG18ww-6YNwqO5k1J907qUTCiF8IyWspx4n7FAWwnHstwGP8-Z4SSyypmYRm_wjAXoLg4J1UMsi3gDRKt8HmXiICLuJ0-9ZKm5sJoFg1qE_Co0ioyjfRNmTuzCoU9Ljk9zWJGznFmfxB9BvaRl9Xl5AR87211nIxZhfSGUWbBf_VPTAadWDk1ECZg5CP4bt-fKJxHuTmHzXDfOVApbNDffOiCi4_RMLMrMc1CR_2jhLE5D5anmdiKJNyItWH8OIsS6emfm31rvMwyMS8xqKWGD4GEHmUtNI2d5_pbXW9sNKoGy59jZddabxo3CBp7AzBOkbBUqqo0HiFRVqD_TgSTnomrBtM1JpE9EGYChUPcI20t0cbfs0yCSwUImlav7WHXJM9_8dE8BLgjpKobDLPxb7FLKIjyfADRjTVyW1ScrEGOSBkqLFuUui3XJxQGVdmSu-exHvzCqIGS5mWpIkZnFw9C2CbGEU-VAf6Rydfi6tHEkBMfk3GxTrvSf6P6w21xr-aCTdKer19rMFsZg5xq9hMzGI1nb17VGlG4hZ3avWrr0Ifnszdl2c574a5ZzKD6-aSxlEBN7UElYGvpHJtJGEvHiiw7f8DXIeL4aNfgUvifPrzjLiki5DR25uGrycpUyyTdxSkySkghpAYDXKTQYXROJCb0SRniQzEEE25E_NYWBlqXLtkqG8fTkmBMzFR3JpjBstqo2ydGvG0YGa6tZWaZAXUqeZVd1WAoQGyYyycO-UHwFRpAq1Lxg5wsMg7LdzHVWmzfLbmwFEJzC4gERsrcpX6c9h0-ErhtjaX16Q3PT_-J73IJkvTb_OKMOhM_C8
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BMrlXx3W-ancqygmChiO5NF0FuFQZfv5ZqjQNU37uXFeg1Y4ns_hU0bPuJ-JvHY-UbkSVHS9GaPwIBkfq4cBWf1p1CTBESf_ZxpAqv7hrbM77sXfOW7N24hAwULOXffckXae9Mv8wEmezhNDuHthzq6K3GNtPL_1b83tbslTsL-AWQy_3byvWkbJ9URK0YvrMeJ4HdwzlXFg1ks-q9ZfXt_bJpn2PDz2
        - kind: bookmark
          row_index: 302
          has_previous: true
          token: BMrlw4npFh-Tm2p8yuj3ZWxRyM89HJ5N0fMePRx0bGyUAF1FbIpunAmArtQ1TGWbe7EkxL8CRS8nvJ7igY0Y1RJrzXd146QIea0tYPImZOE4H2je-2WsTPzfRV2K9h7BaeQgdn8YFwbmrCJ5GKyq2oW9r1glYUwJu1aDUpFqyuLvx9ZDW8sh6QDn1q73vAmbdYVaAIpEQ5qFBCQ8QgTaB9R-R6HyKixo07oFhTc3XBFpXXWlwPGBnIHnfZvS1FGObkNHZbz84d6Ha8_jENtmsjKhY7ir0mS5mdNdeja3LHc-ZhVYs6s6ZZEGSgRxQfWIEQFaIqZexZN4145dWfUWiitqCx7gZJmbubiZKlnZHTQyeOq9FOsaR8LeKnXdg-zmDJmIsGJ619zdQOBU
        - kind: previous
          row_index: 298
          has_previous: true
          token: BMrlhlNhXOkDKkDp1qpGokS4j1toib0EjzuDIeS2tirX2YFttvBiDP4PogRJpwsy0NAuLD2dgtmyXjIuLaCFKq5sVHIdi6nn62Xip1vp5oz_91ZK6xTCJQXLnB3T4KmFBc6dVcM-lZJXobV5-OIm8-WqwKYqTZY0X30B1zskTNcqrUDYdaLZRJYWcwk9m9eh5TKuzPulMSkG7vGqPnU1
        - kind: next
          row_index: 630
          has_previous: true
          token: BMrlQ719Gk0NYfAftQYmDdt83HgGNJb-TZ-ZyMVQfLTDvP6v29AtXOL8ofr4W1v_SDh3bNsLmESKd8AaOy4rBycFZQgphQ33BDHJ3uG6nq1Faov56TKDyb8Z3tF7BaDY-XnahT3lYJKgGOjYOUAQpPaLbN5BWvoR8yuxcVFkVD1Hdip_7-3r3NdXW_J9_KzyjfGRGr_lgHgWXWr-Be367f3ZO-aLao4yDjG4atNdkja7Aw
        - kind: start_time bookmark
          row_index: 742
          has_previous: true
          token: BMrlYG0BDrSAZZTkoP4dfVH6VT10tvIBsaDE9eSG0pDPncL2sD3SCwo1GWcq5Y3ZqclNQFGAiaFXDJ2F_YsFkHY4FiyAg5Tld49n2qan8w-0mWg4xyYYGAvMOvcl1Ambj3bmSdKfu2HjNedRA64JWClDDUEMKEY5M8_SMfmtIrEde_dE6ithLcKVkUnCb7VO7TOYO1BBovF6qhAI3j8PuZs6pY28vVygoy0O_VT5WDDT02L71HJ2Q27m_k1Lablxwbil4bEywNLe08s8BlYlnMwpxL9AK9wlMkFavuhP9KL9ImSqHzcud-9zaYQDwYyJpTdgXW0fT6lZFmqDmZSEj61viAwxfWkR-QF8x9Xz2nx1z-BxyOuHpA
        - kind: start_time previous
          row_index: 738
          has_previous: true
          token: BMrlIz6hErTOU5eOw8ReCXuIE48se-YlaP4gxHRg8WoOluZRrTokohgRdPHND4udzmckebeATyV6Ldm-Ts8_iLdYBdbjUgn08HUof1ROrm7MDuBBa8A6saku2TPDd3gCfXr7NYTTrjzwkuC8jd-7Bzq38_c44BXFSXuop2HqX4FIGUCKQVgnIeTvNgdcAAJFlBNCJ2mq83NaUOQQR3tqfrw
    - query: custodian:carol
      order: oldest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: C8M_OhKM_OTbkvIJ73-JT_3P6QX1jahtEr0-9h6cpXrcRsgEC4JzFEmwLbzfWmHVdz7LMgwsg5Lxq1pAFRHw-UcOyyyYQGAo1WVdeZUqAXaZZW6tGa0YvGdG2yqostjBJpR3zFBMkmfTG8kqLtqXBlYW_N5EE2EEQzniSRb0JCROYXTQXKYDpAghSkkyxSTdyypUycGr5uR25DkiLizjPrifUvfgaNL4IeDXf8w7iivHGEtJHJvpYGEl7UBNlESx-aD6zK5Z4a572cdlszfn0IrrvW3ahZG4Gl7Vb11nGIMz9hxqg5sZMF9rr1KeTdaCr-1xw2P6f6vSTrGxk3MfkBHE6tfiyd6RAf-VEUbG2C9CFwZnIkWp5mGSqIzCHvexu-mSVdQGJx3XuiuULFkqSBGOrEScW1VyjTDRfAjyKIFLb7PxDLobpKgjBLE88d9_JMHX7WavmlUISwyCs0bf0c0tI2PchUYCEGE9JpM1BtmrnoSTTgD_VqFRHio0qqBUkbBOAzp7CBo3bxdaZd9jy5oGNK9sXWpb5_2dNIUtHmGED4WGqK8xMSwyvM1rm3mf6esSOIH8tWyIJNiKmdanD5E5hL2jR_1CMcMrML_Ri4iCfODfbNApOVDfzXmHuTxHKJ-fbtP45CZgECk1WDadTAVPf_bBUWSGhfxZnI1172R85AXll9aRBvB9fxFmznJGzWk9LjU9CouzmTRNjfoy0iCoE_1qFgJo5sKm9Z0-uJCLiImX8HKtDR3gsiUMJ1g4oLAXwjm_YRpmyySSZ48-GPtwHswnAW7F4npxWsIyF8CiUT7q901J5kqONw6Yw-8wG1lwYjBtPn-3DVjihDR20d8KcJKe0SxHf_Odh_nFceSILjZagBc0m2sOCCUn8hf35yzRmGFtSlbf93yjVzaJKv-p6GVVjTQP38bfMwmG_44D1hdVOBnkV0gewK0jyZJdfzVqfcQN8--__vWgUPYXNhsFI8dEIMIoPdWefYPrKCRKgPXe-fsgI6Cpdd7IHFpLHhSmBpeMSU9cDYVsDI26rPHAVEsHeCNp7BFAjaNvYSSBkd9snfxga7oo_oAbJLAe07Revr2cO8i1iOzz2T2JEddB8DA_IbTHTz7grk63E9h0NTaKaqaCela4UtwkfFXIC4gfHrJyiaNj5wGGISY3n695MX-4avk0eR47oUJ6uZgXwczReNyLvWK776Ylvae2HteKU5QjMmQXdSK7eTN8iczSpkH2cPHfxKWo-FRpWO3YlSDLfW74qXRc7iVjDrsohY1-w4voenbuvoVU-ZgDItyjLjY5z5Ga2Vn_vzdMlsxpxuXetwYlif29xrbsLbhHFF450BVszXxMzHCIP0kakvScU2NWjFip1Jjj14s-elZQUDBQrNTv0P0a5eu47jU8W4Eai4oXOe20a6xxhqyhl4BbuNQAJhp3Sgz8zx8VNegVjuPmdfTa5qPIeE7jcoNk2yIsQNwW2FQ9hvlZyARMLmvzOjR2wBUdM4dR0XZwnP
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BMrlsByzHQ_1F40_V4o80pg2tFjP7b5b8GqzXCIBlJeRIfEYGNnas9TW2M51rRhiY8CaLbQQg01bXFOjckbhPlRlk1HDjtzIAqircs00tA511624jMfsU0b0Cc_KbCsZjT3TLHtZ9TpYRykqoZuN5W_64t_WP5TgHOu7e-o5lRrJTUj5lj5jNZfoSg1oLw0C9MwXPVswaSyWdSeH
        - kind: bookmark
          row_index: 302
          has_previous: true
          token: BMrleGvNZa8Chx7znBIOEWhZGm4VYjvrUmp_XB-1M-DkMLdQ_pr52NF1p_qU6s115bfQy9O_sP28QVTxxnu7u1x_TmWRcHuJFW9ADIk9MoutSpnH8gbc6_ZD9JCQss1gVQTvX5Y2OsoMo6rj9QepDXsBwvJmqU7UNV6IBTe3VqQhyytyIGqVrxGObBlOD9y1lhXOf4Jyeo7Wis1sTwXIh31nGirJnjI60ltIi_L2s8O-
        - kind: previous
          row_index: 298
          has_previous: true
          token: BMrluTkSFh_Evq8Pzt6U08l0Iuuwx9hJTeQMs643uKoLyvMfYtgPU2i1Fi1lWxfa_17CBtF17mPc64pNTug7aW0LSjKyxcF0Z6W95Z8RNhQOXQ7fwr60wjvV_duOylwnvtRzi9EPjynTckv3EagPuMWx0c9d5yCC_JHKgfleWESWKlyDpBXvPhWvEguK2zjkE50uk3Ij9IDXW3IlQPg
        - kind: next
          row_index: 630
          has_previous: true
          token: BMrlIAi19ubPnMZECvqyoMuo0iGR6zJvevZw1mX9OBMtwjtesaWXhWI-MfHg_mRe4HnbwAorkOEX8KFHz2Sz7FtiOO5W8DmjLNU3AkW5jSRcZYIfcZTPvZRTlrJGxwPYSUw5UNLRKCoclBQCoTgquAJGxhFgdQHePIbWNAovb-J4kdD_UjWlLnVMScFTBpB1zV5DI7OjS8r1X0CnNbF5AJlRc0zpxWhuOO2870Y8amDrMw
        - kind: start_time bookmark
          row_index: 15
          has_previous: true
          token: BMrl4RgrgoJ3ODTyoNn7tFbSNvQ19vrD9Hq4HnKDTSaPIaMk69v6NcA2StSjzjggh9jvpSwu8do3Cws0qAyMHKY2uCl5GU7a_nHwCGcquEWPkjLTtghs9KmZQU8NPBfaoqEb7imru4hsjG9gySeRsvLYd6OAOhtRAW1N4lLCLuDtji7VwORqdmfd_YYGnOuIwRgiY6vKwZVBrWp96BW6q5RS0KnEcr65ODxrN_Oya4jVFM0LzH255wagrUCMSXYeRA_HiZPYbXwV7GPBxhZ_4ND5va2c1jOlh3E2_I242YPu9mcKEPylMsZvs3DUOHuQM0l91VqgIOBG2E8YkGJxzi9qoNLY937e0rk
        - kind: start_time previous
          row_index: 11
          has_previous: true
          token: BMrlHPgdFJMPUoINHktyf29jRGm13ygZNUBLAA_nDxGHXipMZd0BFGcVVi_93o0imPGinGwsGn1FjjwWlCJ95DVvSig5CqxxyPOS90vhdY8a8q16z63xhun5tAYzrd1Na5ncmrG4KTfi0dGpTVoQiIKdbug5MJ71jWCFcHBkDmJujZbLhOJs_NKxCIhViWnOG9e1C8ck19cbHma-wuY
    - query: otter
      order: newest
      sources: [seekable-offset]
      rows: HdztMXFFLqZsQ6nKzhLzMq9Jg6ZbNDXWbunkZj9Cft14GjhRgoQZ2rcClp-SBWgH6qHrS13gjoJdp6-ADIm3ZgAVJ0-bFIAjXikkk_lt2wPuekLPeW2WP7yB1JyG1kyzYBh2VkXiLvIgHuDO72_3NAPJeN72fJb3PlJNj04E1aHTCyeyN9IaMmVmlI3pZSPekO5vRNSdVH0eyyrdL3NRAwLLQNNx3exAD4eoPfD2qHw28Z
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BMrliVTPkAVMaqsQvhyCTUzAFOfEhaeZvv4741cwZKZHcfVQ40uL79ULONun5WNZ-SgaHua_sardhGhcJA4r8IVeRmRdYuDFlg7L7SMyfED0RZLsMjK_mzaBrGKuNAPRO4Zi77aTSLucbWAHr4Qfb_WWlHLPiYHY
        - kind: bookmark
          row_index: 47
          has_previous: true
          token: BMrlbhytoKufZCdgFtvi1WkiVMzxMwygNqR-s3zk--Rt0aFPHIGvnLHV5R0GpMdCvU0fSTLcH8l4WtgP6rcfWG9aBCKBjNjYGO1Re6vM5N3QRc9_G5OwYh9_I3J8tEIaaW81a5PdVRdj9ErtN4yudu6fDU921IBE34Tbtn48LoZA9-obAwGoVH1w1yM9lGEFqj1oGvLaeQDGqK_xtqIMvSR1aZ3Gs1dTGN_DEqyrV51x9SPtNvcaI4d9GKdJlx6PI0JGK4n_ea-9NeIe
        - kind: previous
          row_index: 43
          has_previous: true
          token: BMrl9XOqK3WjHDwWf-7vh23_8EOFmO0lZdeZEUEPgH8XjsafAjIZQaBmm78ZDpA7dCJ8acJ2iFg3X46oSa-RDpc4cr2g9Ng4q2Cmo7Nynx0A-vemhAztGQlNpe0_Z-gkjOEQRrEU7hSvdWLM_x8KDWI
        - kind: next
          row_index: 99
          has_previous: true
          token: BMrlMMucbgo1AjoWQ3pmUR0trCQz8AyqbLCKrn6e5EoXBXH-EX4OEJpZLSEWGul1NvhhhIGLI9IYM-bscGAFw9smf8f_2PqR3f8DYqmCHRX3jQvba3bW-8QxGh5F4JuwxcwroAucayDLateUuRoiSW93jvHg
        - kind: start_time bookmark
          row_index: 119
          has_previous: true
          token: BMrlbkZ9j1mZ5roMwgh8mmvRNXnqMpoUc30uXBrNDpvm5AvP0rbZ58rGPzI_npGaQs6vh28hZGA4ODnEjBzcBGZ4s_G9pXf-uR-jn4fEXx3X12xPjEjrAmQFWcWn6k567UlpcsKGUioKSELwFxyfSIVzE13Tze2jI-g2zrRmCmW1s19lqqGKwjzZip3nutsF5NAsqOcC6QK7AQSBxhA_ptYphirnVOf28IiqKQ
        - kind: start_time previous
          row_index: 115
          has_previous: true
          token: BMrl6JUZaW5C7mVQOi3XfTeFH3C7NPwt01Ummkz9gD9yzGURoPQx6Zy2jKEw7_rdFCcMHYS8OgzodAUYoe7nRDAfmEisz_IMCodnGNcbvOmarcFIZ-1nermkO9Fj-pJu4ZRldwXblgg_eIVGgOXtAaaV
    - query: otter
      order: interleave
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: OhmK8ZJ3zovr1MrzgE0lP5jaw2qHD2PfeoD49hKoIhnMBD9eK8aM8qgh3HxA3eNxQNzdq1QXxkwLLxFRoQm4aW6lMM4F7dLLAwNRDcF1fEko_iZLYEnrCdpDL3rdyy0eN8bONJ_3y98-0GLJSEVHQeqXOyDysm8EkBTS9Kz7SdRN5vUW5zUqIz9HjcUIQe-MsquOkOPeZS3pPL2wCF2Lf1rhBIOTFhN0kk-3lkfDrlSNlIVmN17ax6Cmn99SP0YemQ4yMmIaN9eyikuaTeFXGYh_WYGky0Oc51HEO3CyHT1a4EWa4TX6H58vCo4-zvR_ydSqSFPhEUsBQigAj0JNPlb3sLyvYA6tfzGBrJ-Vg4HkhE4OYSAi_ycwpJBHfJ72eNPJmUrEqttgNA_372DOXAyhL--5Rs9ISQkk4rHuIgmRiSSws1LpUB_2plMqXFvgLvXiVkh2YB0KHuTpSqhmFmMIp72HquRmqTISyz1kyG1JyBP72WeWLPoxbeAL5idCIUUP6luiekPu2wltk_kkXiPDxrAJp1LDIR2sMVUmMLiCsiGatSAjFI-bJ02HgrD-lw9po8Pd7YCM2EkhU9rbY2i5ziHKgRAVZgm31j-XebfKdlepmw5lCcHhtBme8xmgwW-rWI9cCugxDI-Ap6JdjoQH5TpKjfT00ipKoWFgNg24Qk3gS1Hr6qgHBW-Slp7W7U1N6_Vb6oaiX1iChWgNeFkD7DpUPFz8qd7sYyuRcC2rQZgohRGj14kU9eRn_dXACn9O6pZ-jR2dft9CZjN5OKYPCPIvxAw-xB49_oxn1zJHJUnkbuXWNDZbg6LwsVLMmgMMGULj8QpKegu4m2WgJcGZ5G9JMqLzAAuKDlr-U4GPsnGfzhnKQ6HN1hLhV0tp7UAepaPmwkUPCbuHsvi8ZsLqFFMXztHd4ietaM2K-KGO_77SgUBmtWgPs8uRfE14qXN9KwntbWgKhf9ogben6Z5IQBG2jnA9E0nfDhhAcF81r_CeC41ZjgxBRzMrIGEd6ecfit3W4kopCZi5Jxw89v__vGx1FhntgVpoLtwNIXx7HlTXKaqPZm7ZLEzoBpSvlJBsHGkQGA_KKK5itoNJG_U75GDgk1D85goEomcwhYXn6gN-iXxpVjptGq8yKH1XQsixHKC22jDdz7c0MzN8n_07KX_6GhRmK2oXSDoaa6VNEBPcjEipJAOIn8OzcJMsc6xLOhy9IUW8nbnP
      tokens:
        - kind: next
          row_index: 4
          token: BMrl0fsxG0YnHEOpAl0H6OAxc88RKft4IkFcWdaH1TvaOcJgTowof5YqY52cNIUZLurWjQEXKVkm30rwPaAMlt4sDHClWEVRlns_21IPUm5jX8p6un9MAV0-K44ULBRqMAZYLqMy_ViOIii38H6voFILL8rqaNv5DaJEhxn7OjDRllAdyppuS0hD4vl6OIhTwtQdRC9hzW5FOKf430Owh9VE89VwxKBL
        - kind: bookmark
          row_index: 246
          token: BMrlxOE-nmQeUfI-7gj-TT5oUhKQceLRXg3dIOI64OF9OY5m6yzT8cz0rrUTqZCzzBdwhZi-x-N_TwOedfDd1Aa2G5Mc7SZpG15E8mrdMqISeabqPa7Gf_jewGJDuYPdSjx-RCAhZOAeNuqSMwbCWualCRhZvamxMFzjSYEJHhd9EZUVNxiDhD0ZXG8-0oVo_jzZgqxEBDXgMKYdGvfjgceBlRMWIaGzo2s5GZzcTqdwxLkGn4DZErBBKhHLPTwMq5G9jKNddlZhvsYResMwB3ua215NU9DrH5pef5bb8_GIZo0hd7gRTLfHqkXhCHY
        - kind: next
          row_index: 513
          token: BMrlbCwvBmtVKAQCT3k99HyxTLwRWXSg828NPlLtPM-zC0UBRMGiqGwxfXGSGXtz1XtCbNNduJiy9o0D3nshblWAw9hgDSL0aGh-h_waggYUxxhcl5lL2pvJj5fDqXNkkARDoez7tkdBa8kjy-x79IgjyWC_9f3NtJ5hsPjbPgi8ShqPU9N6rDjhBe0xm3qetY-w0Oq57HWxCU-tBw
    - query: otter
      order: newest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: nPHdZmnbztW8qPIUy9MXKaOhxLc6FFLqMsx1ZscJQ6Ozn8OIJAipjEnKPcEBVNa6oaSDIGoXK2zhMrRmGh_6RzLzKX07n_N8Mzc0MqC4Cez7Dd9J2jC2HKr_ixQs1XKH81cF8yhAGqg6ZbptVjNDenxpiXXWN-bu6gXnhYnkcwomZjoE5gD8qXk1Dg5G14fE9CU7G_uRNJto5iftKKi814Gj_KGAkQhRHGBslJSvBpzoLEgoQZ7Z2rTXHlx7IXGfwNsncCLtpolpgVntFh-SvG__9vw8JxGPi5CZBWgH6qop4k3WHritcf6eEdS1xB3g5GjgjoJd1ZDhnfE0p6A9jnG2QB-ADIJU5I6ZgbJH9ohfgKm3bWntKw2dN9jRZ-s8gP6ptWZg9OBmAVgU7S_7uRYyGO-K7s2KaMet4isvJ0uHCbUPwkPmpaAeqd7UtpV0Lh1hHNQk-bU424r-DluKFINgAjXiAAkkGZgxJcWgk_lt2wPum2u4egpK8QLjGUMMCumgLMsVLw1zekxn_oLP49eW2WP7gRHKyBxBw-xAIv1JCPYPOKyGN5zi1kCnXA_dyzRn9etSkUGaz8PFpUYBh27DkDeFgNsihWVkiCX1ai6oVbXi6_1N7U7WFgoWLvpK0iT0jfpKui5T6lIgQHIS9cWI-rwWmg8xmetBHuDOHhCc725l_3mwepdlNAfKvgeb-X1ji5Y2rbU9kh2EXFCM7YPdo89plwD-MqgrPJpl2HiCeNMLUm72fJMV2sIRLDp1b3AJPlJNxrPDj0UP4rIUdC5iALbeox4EqTRmtgqtqu1a2Hp7MIHTBHpJFmhmSqCyTpcw_yHu0Key_2N9UBLps1IaMmSwiSmRgAQikkSQ9IRssB-5L-yhO3VmlIXAHErE513pmUAiYS4OhEHkg4-VrJGBfz6t4yYAyvsLZSEUPhPeSFSqydR_kOSNzv4-Co8vH5X64TrlWaOcy0GkfDWYlkh_GYFXuOsq5vTeuaikmQYeP0-M9SRNSdn9QeUICmx6z77aN1-3VHkkN0FhOTBIrh9Kf1SE2LCF2wPLjc9HIz0eyyUqrd5zUWLJTS0GkB8EL3smNRDyAwpDOyqXQe8-LLy9_3NJbON87dCd4FnrYEZLQN_ikofENxF13eDcMM6laWm4oQFRxALxwLxk3HQXq1zd8qghaMK89eD4eoBDPfnMIhD2KoqHw29hP58Zja0lgErz1MvrmKzoJ3Oh
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BMrlw71a48NuR1mlj8Egs9wMIZnOiXNNWLwbY87zg2vQfF9SyeybIi5zpyy5MEYSNhHXx2hcGf4nMMvI0lr9KbhDYGg0iEVMWFE4y4Z9Qvao8vF6bIpRgyJ9KWD_4G9UEq9_kOsO-CtzZdk8olidA_0Xk4nQiCw9lxcp6i9An1oXcyX4YJhe-rezeMQ1Esn-2zQ8Yl2Kk97-WXo8UBSrQ6gAzwRy3LhPYlCsdv8JoGnDIpG3zky7_QZovkWf
        - kind: bookmark
          row_index: 246
          has_previous: true
          token: BMrlqixTYjhoj381W7pzCHeqN_DZg6VHAIlixInsPwTUEfn1Q-W-O8d_0wQG8zjSc7GrRdO4RRjGdpMLeIeh6qFMRR6-4czyNeV8LDKiVnDUfXdq2LjVhd_8mnaMc4rB7-8YcVTHq4chWaCR_vaXxFLgquCdQ2YsxUrcKrHJhr1yIAhZRIAOm5bawBsweyQMMRU5lIaC1biW156IcqWEWgSsZhQaLdOSAa7rlW_5Ag3U9SP5DVSSc5ilHVMzBJfUaXkwg_xL-KflXW75r65wOjO76j5snnLJDURUOqDieNb1JJkdGkgsxaeHf_jUJiOjxeacJvckOkgZFzPj6G2T28jtQgBRdThIGqoi960xVV2o3z3d7dsTm-2303zx85bnyS3L30KJzlxqSPRocmEhH7QR5BCQyaQ
        - kind: previous
          row_index: 242
          has_previous: true
          token: BMrl1WoImLe0Qx787Z_HchKjzZGi8V5AoOlKV7XDrA4TU7MxLblHG9JzpDonMUwkAcuMUTpFEOlAEM_Segg0KVSFsHmqqePgxXJbJdIOaaTgLlQnyTTUN7trtXYD5hkqVITHW8QAky_kuuI4oHTUJcChE3uHcuDBv7Nxbwxv_G7IC6oOT_8dLZnO1YbmAhmKzM05YB4d6ryZPd1j-VbMMJLTFJogX1XLNfPTLTTtHQ
        - kind: next
          row_index: 513
          has_previous: true
          token: BMrlhMhsJA3eHA2iJ5MJYTW592iMeZQbtq0dh1ZPB9NKlfc9jmfgw4R1X_u6WEWPXGwyZSZ4FdHJsmewIXe8OtiHCk8IXYIq8YV3tIWnmwG30Y-RTR-X2ZgXDVsPlIkWafjV9aCO-sdd1LoACqCnK3kMFJ6DKoSn5V_NV1-Za1DXtHzRdE374ojytNb0uEYRwEdGAc9KA6zywQ6AFf627jV-hX34DmEy-uu5Is86oTRabLiPbWcl5Yhidp-YcS7ZHodrOw
        - kind: start_time bookmark
          row_index: 606
          has_previous: true
          token: BMrlJHsPTKLQ31VBIDo1qlTURkaqXjibDqS7WS64LRRnP5edtCHdhfgg4nZz6rjb9JEuDYcZVqIIRb3_FycNh5u2JqeqTuk511_fWhYwIGOYTls0utGO1YT983ZEOYHfC3ruvjAXsgEH_eqVglah23l4XACGL7n-wChFqdLzvItI0tCJyVNIDcDYkPBCuTYGI74FnlG0xDo3YGBuVMraJRGG2R4s9likdiHv78gISJhkZRlf4f1Ybg9237kocgAKZkedltwk92t7mL38x2HmsEdOkCW2a5f5O8LLURCIQXbt-EAmJNtvFrMw_3iYx27UP_DmaY2nTdUQ2S22ivYbYs_SjRLMrehB4uapp_PPIs_9AjizWqUxvUZAZoiZIjhnBqJB8V0MP5Xefg
        - kind: start_time previous
          row_index: 602
          has_previous: true
          token: BMrlJxHPZvU0BLLWQVq0-b3_uGXwlXuCaPwTNzvmetxAAIQXYtiOE4PvIiSsLbfeEDHy87Rigc-g_MWUtNKRgDX2pVrUgjPGandj6_aLl0rmlOX93KseIEEdGacmUfHAqUQVTC3ZL3jYgXwKYJqAONpq274mUuMbfID2BTUfchqw5UWNeLhFNO8OmPPXvdGLe0n8zukjrTzbAT3oYZ_y0go9vPCQpCZO4GuMs0U6jd4
    - query: otter
      order: oldest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: OhJ3zomKvr1MrzgE0lja8ZP59hw2qHKoD2IhnMPfBDeoD49eK8aMgh8qzdq1QX3HxkwLLxxAFRoQm4aW6lMMDc3eF1NxfEko_iQNZLYEnr4FCd7dN8bONJ_3y9LL8-QeqXOypDAwDyNRsmL38EkB0GTSLJUW5zrdUqyy0eIz9HjcPL2wCF2LSEf19KrhBIOTFhN0kkVH-3N17az7x6CmUIQen9SdRN9S-MP0YemQikuaTe5vsquOFXGYh_lkWYfDGky0OcWarl4TX6H58vCo4-zvSNkOR_ydSqSFPePhEUZSsLyvYA4y6tfzGBrJ-Vg4HkhE4OYSAimU3p51rEHEXAlIVmO3yhL--5sBRs9ISQkkQigAmRiSSwMmIas1LpUBN9_2ey0KHu_ycwTpCySqhmFmpJBHHTMIp72H1aquqttgRmqT4EoxbeAL5idCIU4rUPj0PDxrJNPlAJb3p1LDIR2sMVfJ72UmMLeNiC2HplPJgrMqD-lw9po8Pd7YCMXF2EkhU9rbY2i51j-XebvgfKNAdlepmw_35l72CcHhDOHutBme8xmgwW-rWI9cISQHIg6l5TuipKjfT00ipKLvoWFg7W7U1N6_XiVb6oaiX1iCVkhWsigNeFkD7Dh2YBpUPFz8GakUtS9eRnyz_dXACn1kziN5yGOKYPCP1JIvxAw-xByBHKgRP72WeW49LP_oxnek1zLwsVLMmgCuMMGULj8QpKegu4m2Pu2wltk_WgJcgxGZkkAAXiAjNgFIuKDlr-24U4-bQkHN1hLhV0tp7UqdAepaPmwkUPCbuHJ0sv4ietaM2K7s-KGOYyuR_77SgUAVBm9OZgtW6pgPs8Z-jRN92dKwntbWm3gKhf9oJHgb6Z5IJUDI-AQBG2jnA9p6E0nfDh1ZJdjojg5G3gxBS1Ed6ecfitHr3W4kop6qgHBWCZi5GPJxw89v__vG-SFhntgVlppoLtcCsnwNGfIXx7HlTX2r7ZQZgoLEzoBpSvlJBsHGhRkQGA_KGj14i8KKft5itoNJuRG_U79CfE145GDgk1qXD85goEZjomcwnkhYXn6gbuN-XWiXxpenNDVjptZbg6GqhA8ycF81KH1XQsixr_HKC22j9JDdz7CeC4Mqc0MzN8n_07KXLzRz_6GhRmMrzhK2oXIGSDoaa6VNEBPcnKjEipJAOIn8OzQ6cJZsx1MsLqFFc6xLOhKaMXy9IUqPW8ztnbZmHdnP
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BMrlV9U0Kpr5QKmrJjNGQDhDwO93Rk1XEgHwEzS5ZYf812AoUcfUA9PT69RZyaqVU1RmO5fXkDyGUIKJYVUtnYjgyMk6unLJbPlfBNmsjXDPyjKbR9dFVpP2YIGDyYQ9SlafrCHcRLRkJWibu0DqUjH19oeP5jnCP8VcKNbi0FiGjTRbZpYXgsWchOPF5_0SJgq52mtMpV9hs4V_I6tafEmMhKCB9Kvhj2s6cUBgzuCJFatlCfBTkmSBD_Rk_Q
        - kind: bookmark
          row_index: 246
          has_previous: true
          token: BMrl0a8bBxotKoazFyLgGA_kfiaBlZ0RLiMpf8uL6iBR3AzRPCbbo-0EF1dqCDXuVrkw-UR9B_hVCIboTan5yEzRiELA85dS5kLD2sbWtd54b2_ny_EDVhIhNyhkEFbQUPRBFPcNzV0vZ54YqaBWPkuEx8dhWXQFcfeeFc5FsyO5ZnGiSNCo8wLihVzNEng6TRlLvcfcvpq6YMZ_Z9m4lQUWE_AA-E9-XurL4mn051wz3ZUhOQPevN-NuIHM9AMy_aMBqOs-_v6U0w1EuXNXbHTEaNFJI44ECvX-awwIj7xyWwNakQ5Ka5rca-nkTmdJ1jMMyPK9tUcxPNoCtegZr0H6s7C84IN9-tCtl-JcqbBQd-jI7kT4hyzKtPORYNdyOh1QHwwe69Op4E0q2X7wGr3eIRV5xKU
        - kind: previous
          row_index: 242
          has_previous: true
          token: BMrlB_e-_yds3gDD-ZGd6IqUjUPwUnLD2ALdgMH-upUmxESQk6GywFks9BjS8z4uGnjXuyBniaGwSqK6t3wma-5caQw8t3ESylwwWZs3JEWiYba5y_AKPud0Upe8ptvdqbyLhDEG6TBNySq0yXlY0md1ixGmOvX8GI-g-wojqwEQPS_zBfyWsUkvkl9i7PylXknR7hxTreKyLnGDTBWIxtjfrBYdq4YzlFiV
        - kind: next
          row_index: 513
          has_previous: true
          token: BMrlM1bmfEov4O2cAFB9JwsicAyISzlkyqMW9WNAQdOFIHDqGAW2XBmiHe7KA4-benRRL8ZH3LztkqQK2XicfjwQ8PiDgEg7JfUDFhgmryVE0dtgc-4xCVMBM0LkQ-uWehGqseLc128J_4fmFpt4wfIAD7b_lgnCwZyeWtmCioEYExx30S_PPRekvIODvZMUJrmAd9FdyKWIEtgma-rxqPg3of_gIHyf0K_NRn2ie41t0PVeqYFqdGfugLpWyfWtCbhf
        - kind: start_time bookmark
          row_index: 10
          has_previous: true
          token: BMrlCLQQWQcSex8FIBgI8sjXNytYDJT3IrYkHUty4xtmue7rh2uTvFAdsgkbus7vwQIMR4HE07TwZu8FM36qzd7tCNS3-2fmhiUh0Nu292IWaK70Uy01_7YC4VK17afx6rvt5hvaxiUqw30XUz9versYO-Q-uZJODmNhypWhgaY96JRhLUdWzmo1viisqGiv3JqtinZUXcjnb1OmNY6upE4u-IYENrgT-g0YCtDHdjdtzE-UfvMuBgf4LTqULVDF1ppCvJMix0_AY7L7pyXcLeJ063kqnhrY3Zl5mv55Muyt74YlnSjODR_RMbguV57rm_e-uJltLhDxxnmq6PzFbOkq_jbleE0_vMg9_wcaN6-EIK5higazB8l85GjRexgUZ-LMUkwl9wP3kwEvHiUP
        - kind: start_time previous
          row_index: 6
          has_previous: true
          token: BMrlPpqti1cZFte2cxp9ISnGgSHvu03msIB8YBYiIJMfF7QWkf3ohaN40CfgQS7xFI89KNbe1MTpRoUUVBSzueNYMtughc30gqbVr_HI8rkbbqL6Nv3gPm4xjziC6jaG-UNKIwQb0CFgLYtf18pNpdKvjI9H3sDbmYM81EU6Vx4qz-REfjCR5R6HcjG72ehPgW0B4TazAKVQQEWWP_xSay7KufbdmideZToc4JHCm4fp4fo
    - query: zebra
      order: oldest
      sources: [seekable-fixed]
      rows: 6Wg3
      tokens:
        - kind: bookmark
          row_index: 0
          token: BMrldeVzc2-Kki_3qeVui4RGgpc7AEB2P7GABCUuh_0U_F-Q9oR4OXH2lKYF8lWqqix1Lb9gtXtIYXB2YUTJRLWhXitYs5XjK3zSyXPAOeuA904k8yABKhuudPsKJBRachXDuXJCefjOvcmQdG5jagT6HILmMFo2Z7vwdLNtNrAlUShyl_8ho8eV6LY7GcQYXyo6M0OI9Em-lD7rGYsMaAvd3MxxiyygsFcRZ8DZwvcCEl-ZbfYTlei5rjKbAuP8c4w
        - kind: start_time bookmark
          row_index: 0
          has_previous: true
          token: BMrlD8_LOo3gKReELBqJg6pmSaGvreaV52wNwe5Vo0v-LAK9Zb7mQN4SRDufsJYzToSVxXqK14fo11f7MOc-Jh0v4R7Q514BOh9d1_996jbrhUFhuCq6rEKzgKtGyQC5QjxfbRZsr8xM0eOBoAJngXjh4LewFgon7wjPtlF0yPkZhhhkQL8CLJn5-v-Yr_6m2DajTT5nkLWQ8r1UZedPU-GGcIWGmeLyYgMctfyWzrdOHiDOaYAc61izKtqH640Ck1m9dR-eHrV2s_0lSw
        - kind: start_time previous
          row_index: 0
          token: BMrlEBVI5ecozRMhj3vkHKgTB9dueJZ6l3k8ixEI0ZB8zlBZfGWxSDi2rkZgqfDbFgLiLQMU8q-fDSs0LSa607l1-4RzIMi_uQXraAtjGevM_BGsydaHv7Q2Y4gpBeHdcbiVfpfJFFe8EZN9L3FRypM
    - query: zebra
      order: interleave
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: qPaeWIFMW5X8g4L3UaEpff6WoaNRaXcebrNcIrU-B5108GGMBwyBg3
      tokens:
        - kind: next
          row_index: 4
          token: BMrlQe57H5VUgIwS3yjCgbZTAQ3qEDYXnyf3rssvL2ycS7qDfImyjp-hJOfBUfF3AKdODbskgBRBljeUxxRGdzlZzI-k7y-wKj8Dxfu4XHZsUPkL71VcE2jrks1R69NGJ80ZPsprlhb_wmEy-uvmuYNc9V16U-2PYU9mUuoAVyFkPVN_NxM4RnRtr82sTi0Eg6_2zzAZQfuIoaFwbue4vmSy7O8Te7CdN_7jqQ
        - kind: bookmark
          row_index: 10
          token: BMrl2Engn8wr6Gam2_tjQwJgTSdXtuaJG1asDuK8gvhS2PpJEtMQ50MLF9LJRgC-3KTr2AbSi6zy9sAWlELD9rJC7N0IqJnhPId6ST1S0fAQBUwmnt3O4MsHZ1Bd_E_U7xB-1o-9QqVMGksqwRg8wAxturNAvaTKY-N25D_dwVbUdP6MTZEr-YYm2yco8D3W9ZnqqvCWtV4fpl5bA73H_k1qYpRTYOSjLuZEmEi1NwzMoL8UikqFwDhdM2bx2zqpRRt9Y4tdpBoWY8-pHNZZ45XDcYmft-QNhHxKng5Xnj1Lsv1iq8lBQuTtFhEYk6XloilVPgHGu2XLCuFnjQ31fHnYoRAP1EvfEnK3OrR8lkrF
        - kind: next
          row_index: 22
          token: BMrlzs5Ml-y2Ab1TAmVHKUEy218kpEXBdjhYrrzYkzD-2XOCA2_9Pid_Zczo3TZ7xQF0uZ7IxF4m6cHvIFj4W7W5vPW_3hsNgz4_VqK19lHPNWJXBAwMHIYjKkaHWLt2MVh-X-q5B1sAjW2oPSecTvSb3jJFtDX2HNxB2teJiIfP5uu0d9CAlFmDGpIr-PgcWsIz-TRqyBNo7maoFJsDYeK_7LSsSLz1TIp68-o
    - query: zebra
      order: newest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: g310B5U-yBIrNcbrceaXBwGMNRoa8GffEpUag4X8W5FMWIae6WL3qP
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BMrl4LBeSfMmprV188RF-r63HZKrmHLnZKC3xf5v-0FEwWmA5iNsSzDguXIlfOgjIlm1h-Thd_BzkWG131W4-iElEpDmiPrHMTZrCX6gq-Z5FOEUQtbNpJGr4AzUl458g7th6WW1X9rHqfynomULlolJZl-JRD-SAw5j5WJ6br6AXT9lY-An7SXI1SrgYhX6P_s3ue9BlmYWGYjMBTCU_QirvOUhuE9BsoPtfISn42fUZtILBwUPq0XdyCMzsSvszw
        - kind: bookmark
          row_index: 10
          has_previous: true
          token: BMrlMbjk_KUpFosJl2TBefhHMfCvv-P3MqF1GA6zCpWW1i1WE88leC_CuyG_C4OTQfaeO2yJ5lh4ogf1C-C2chAM7LZCXoqwURSLhRVAJ2hOVLOKj_gpYbLzA0NpbvbEs-VadGUjSeNZOzAxcPwfVEZzqbQDKZV2b79_k_mj_qLhqB1xcnWfOIWKTTn00MPFjHYTsXrP4G3EWGtn9Lo-75fLAEVF1d3bv6-n8zJRsTUv-qsZME1dNsmnZkEGDzsMq3-Ei0PN0EFe47HaVrbbvLatRJuVRpwf2TFnTT51omW0DA4CluIq1xk_Koukgg9h82q6TZeJSMIA4lKZdRxFswXdJj8Og0LBS5vtnUoWfUQHo3YI0au6RGQsQV1QCjcayieefrqiw7bvZS9emozAJ8Xcbff_JAbP7BgnZPlkddg
        - kind: previous
          row_index: 6
          has_previous: true
          token: BMrlBfEGL1O1rVIZsH1NUCt_wDK6dzdgEfL2ywsOf0zQ37IolLiymTWWXbit10qpKef5MPCkNenPBg1bjuEiTUpfTNHXSsy97y5i0LSZVezDBElZlL2i--hdTemIJtqOdCPP_2iNGGfaySr_yh4KFyeROnMs9Dwl7T1sgGyFXFnzepk-UAsRcQ4dqjoW5FRNTphLxEg6_uU9AWy5jS9kZe6c_tO06DRC
        - kind: next
          row_index: 22
          has_previous: true
          token: BMrlfRiTwfb87XwIUPmg4bLxE7lCUgnaoiZbf_cgHT01SXL8EoOdW_zkeUN8omOF-IBdHfKeoNvWm2mncNAMPMsZCbuyLdIFDMd2vbmVtdF2l4W538QmbXrXoiWYN45hHsdEUgaXKGemIcXAwt3jYVvQ-PpWuh9yZqadTcU70W0b9Q7Ic55LTq87HLHil5qxNvmFPPDlDmdsCa_kru3m1LAbByh8RGCfmdXRENmARXzqFsOXlk1IKYWmMCtQkpmxYTs
        - kind: start_time bookmark
          row_index: 27
          has_previous: true
          token: BMrlnIYuRngxMFfyJgzNupNSEHswo1AYq0SAvrpH8-pVnYvVd6yZllzTIVm8M40kFwJg5Qtlo7xO3UyoPio0hZX9L-bQ8CeU9DIVt9HYhvuMQNlZL-22GPHqTAbI97gbUZlYZrT2glSuptkkb__SQEJUTTpMgr23XWuGE3gGsIVJSg8u9C1npid_XD9lMUmiCIE_MXTU9tHaLnDbzG6GnHVjAL5tdegcyRBU5W9gUlPyPv_LF5eeaoWcMq4P7H3ycilq-5nnpcLF9aVNdg-Pf8kiFSpxZh-zycPbmNggQZiVFNnmi4-98fTaYYvjiBrNPUmE87epLY2UYNZdxJm3f_q8eOmfdNLgKYlMUCCoawtB
        - kind: start_time previous
          row_index: 23
          has_previous: true
          token: BMrlMChtX6LfYcziCFpKk0gzaOAPrvmHa7d6fWFp6XeZnzOQNC9X_-KFhNaD9_g-AkYY05ZRmdFOiqlzk7rP8dIGLTQ0iDSGXfZ5W9Gwv2-vftn1ebgJk4sSInFcu8wgtpHLNKdJW7-2gMi92NJLw9dHldy3cLwBdc-9zixs1_PFb4Qj8rt8VfCJ3DjosMIcwTptcuBkf_RR60fbuD7hQCKjsq3a_rhWFzLLgK6MMiM
    - query: zebra
      order: oldest
      sources: [seekable, seekable-offset, seekable-fixed]
      rows: qPL36WaeWIFMW5X8g4UaEpff8GoaNRGMBwaXcebrNcIryBU-B510g3
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BMrlsLuii1_uPdfoxshfdpjmZCAMB83hBeWfN05nIg8yD4NBM3rNQ03rYktwQ95VPSc9qJZ5p0ywPUGgT0666gT5jzDU5wZwcp52gL-brBXrnMwhQdYvSKU99EtkD1i9JbCuUNbD4dZmX1ZbhK3aNdsj_QAOm-_HIk8Sl4a1BncKGmlhvYm2Ln_rfIkQu0XDLt2pqLkXrtu2tZYWa1TEp5-BzURFaRt7LQAbD-9FZ10JdC6_pXAMKMS80ozOzQEL8A
        - kind: bookmark
          row_index: 10
          has_previous: true
          token: BMrl9EhZWJgXDyvEP_apnb8P3frP2ozYPSGbqj9VW_4H-NiqEAmJpiI2KxsU6mifrdG28-IjWzgru_g29B5e9tMdN6xsqb-3MoWoOp4FZEdCtVwNrbdrZn4EeyKvIar-XVG_rMNwixnGIIz6ACsyVkBD1u2mgQpAej1Tr4bFpOjvy_9_oXerO_sLoFaiamqgMmtqkPbstpoCA2DOrRxIBJjQStX0Z5TZvgmvIDgz6BqArNNx245QJWOhmKnc2GbaFwWba0TPyPKViPhs4JkU7ZJs5dOqppa7v0vIjn_PywNmCjckXe2hZhd4Z09NpI7H0xQLpxQYtw5VldrlVREd3QJkFkUaZa9lYcd-7TcOJ5wLJBbDyAowxyMNENcdta1VTqssFwLMyOvknP9Q2hO9n2vspseeQeHHqd9UZ01O_BPV
        - kind: previous
          row_index: 6
          has_previous: true
          token: BMrlcCaB_jTQs9SwgNHKb4gRyyAU6dGy9B6cXdRNnZBJwuDNTT4IJJ8vjwbPDld4thUJjDvPtlx_YkShACXgOmS--yHlim-ZmduUm-EgDIMrctWA9gqDhmL3GWfdQASSw0s6zPK1FyZX-hHtysWI4kqZj9mgWvy4k3heOMb4jFIu3HUTkzGPZH_cYZ72KPa7Ij83nnASDKb--9XgYBCmLOwbhoB7p07ZCXUL
        - kind: next
          row_index: 22
          has_previous: true
          token: BMrlIdK30pqu7whiYE_C3A0vwOZ0EftXhnEd99QyKUCOA1wvWLbrGveGy6xUOFie4-kRjFtLH-VUZWg7EZVleZ2sr6MjgQdW1jmsXilomSXVGD8pk2BdwTqVLy_lI4m6lYfSVml9J1IBPiR3LVyg0tiKiYlx2z_ub6RE2v_OqZqoqVut8h1yi1WbDIdobxrdNDF9PaAbqp7izEAXwessjowRGkjM2mts7Ti9Uga4DENOl13WaWBbiDQ79zJQVYWNefIC9HA
        - kind: start_time bookmark
          row_index: 0
          has_previous: true
          token: BMrlvp7M6vHM7F74zKZ22PWDf-ABiz7kh6wCfhHhwz0Z4qTjRCQLIvqyWWjL5XxHudZbHVxtvT3orB1Cjy3xS9QOwBsWp9TLjQDsZ9gldjryXKOz5pKN4z67sZmoFqdzQiq4QlpFJYoYrBmrJUAOKzQD38ob8pjUlWrIT7Q3VAM2JbulvAiQn5bAw5hD50fYyeCk3kAoQR3IYR1qX88NCWL0tOcR2r3qDMp61ALXAowvnF9AcOzjo7_WysgwrIEOpzWgLsU0KWIeK_J8HZYma6o9pcGqt7tKfzPq-eph1BPbN7A8eArZyA2bDIN5IOGmBwONR0UYJHPVNEMy7TCJXJ_Qqoa_nnd_y-GbojZxsRvEbPyVd9OaZTrXJ2ty8EqrRxxLfrDItk9XzhJoA-jG2qpk
        - kind: start_time previous
          row_index: 0
          token: BMrlMay0kbexfMYc1WTaM1CsUUcvpKXqAf_EDMD_LlJ4IGw6mAw1s8FWxFHpGt0zAYqMdHsOnNjhowe2XvAnr8DBNXLv0HQ5Rxg-iBEBRoUwRdQBy5VWdGQ7rlIYXo2Cz8v-vA-BgwTUcmtZvVM3Gi-Pd2pnkrN5DW5mbAzgN7atQEMsXnKzxroWjcnmgMujsc0BQd2h84Amesdx5vGWpm-ftUY_IOf-cbOBVTrP
    - query: custodian:carol
      order: newest
      sources: [seekable-short]
      rows: ABU6gFDy3LebcLjGYpkjOCrlItB_8CepSRh23mnvauLkCAtVPLll8Bxb7R3fRhlhsvEBbycKOP5d28GCyJT8mSnQjojMqEQuV3xzl_DtRHoQtFccQP6GLkj5ub7g7kJJ8SUfi_tGw-NYLDtMS3X-OlRrV66LG1rzAAmUAWNMJFGnlbK8qyLZkKlU9OJdWMvCj1N0VfU9SF1O-W80KpfgqWHQpyiwyKJBPBTQ5Y5LGgnVlRKcb85bkDHMPuYtVYcbbgdNJrRwwp
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BMrlbiuMVgHp2YMPuGHKB0l0IXtz6hkjMNXGJxbEWr-SRrzJpBigQLzLID6fOcMyyYIOAXcnZtPcaSmZvQOaTB9diSqlEWwGNMZaxEl5WWllATfBD2nUxh3Lm3nqu5DhTSbb9G9UrOqqEcodWU8ERvIj
        - kind: bookmark
          row_index: 53
          has_previous: true
          token: BMrlodCIA8dRpqRJkG0mjfBS3cNue81Xf0696kK4475zJJNCmC-04Um7qhVUJ4-1RfmqVH1liMEvSwcKy32_fFa_ic6lqAJ07DbIaY6q1bycUsJsJM0rvryLL3fo2bYTmcQ6dccpiJStaJg2yRJTVEgoaBc4Tsju4JqPPTFIxHMDLL9_SYqyAzoilLjHqIEbWODt4TkXyGQ9m7ZZ3uR7ijsJy9VcyB3KaSzF2Uaq1dC493-RVunElek
        - kind: previous
          row_index: 49
          has_previous: true
          token: BMrlLHg0J47yRgx_47WvJWTui8ORc-DgD0dPO3zA23LAxPRpP_M-LSLPMHVieLKNG6C82su0Kfs3ATLXksgoX61rc-hB78_AsCBu_CJlUShGb49vCl7PRMpUAMQ8wGDuXuBxehrt456l7Y-iCdIYbQ
        - kind: next
          row_index: 110
          has_previous: true
          token: BMrlSbtC2f1BvxQVIj3FmOoMXbghmzV2ul99hK7k8nHBsfjE5NTZ-inj7nM9RdJ4vLWnBOkVzB180ri3rdooiQksu8Zk4tAp-shlfkcuLnJgpAKrEPykqkhOMDJIdMvr5gM_wBSqlQU1JY7nlcH_Vl4qSYk
        - kind: start_time bookmark
          row_index: 127
          has_previous: true
          token: BMrlXftptITdoDbjQN7hBj5o2kCsRif1ZyAgwVQ7pZfL9t7urdw9fQpX2RNPAwd2Oyw7nHXOjoniZNS3mxK4r4sTyztAIFcWY5dlIreL3ISgBPHVihphZolX9y8IXX4r-LUfbr50uueEk6HdOQ
        - kind: start_time previous
          row_index: 123
          has_previous: true
          token: BMrlhudgo1PIHdXnvS7r_9BGYdjNeq55jFIn3FUz2eomuQYtveCzlpQZDWyO4K483PHD8lMLdF8J47XtSp52ztjWSnYqbE_ytgWdeSRwD4d0HTqdJ2iamYLiZ1INWMCY4-k0lBgr4Qi0D6SHqogtHpU
    - query: custodian:carol
      order: interleave
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: wpNC4zRwJrdNbgcbVYYtPuHMkDgqDhU3HRfXGGbXA3Msgx14H3WfNHojG7-my2LGDV5bb8KclRnVGg5L5YTQPBChSM3SWfJnGE0HbTWrlsI5Jk4rHCg_95Bnpe-VakJByKiwpyHQqWfgKp80-WL_4fcoYHpjHfegKHZPmZzQygKlN8aIxfRtg6Utja1OSFU9VfN0j1vCWMJd9O8JNw6QCWumxcQYXkMZHB6hSSvXnN-_XxcXypkSESlUkKLZqyK8lbGnJFNMAWqr7OqSTfMIsyYjLO0TmipH2oMdQi7sKsmQPQnXpXmUAArzG16LV6RrOlX-S3H826-YA7OOebw-nBNVhtNo5fIIupxRMSk_KYwL38tMLDNYw-tGi_Uf8SJJ7kvCHANcXYTQv1OOpLQHNtY59yg9u1sI1g3lqkTG0v7gubj5Lk6GQPcctFoQRHdx5mcoISgf1bRB8zILzgOoQgwIB2oHKNPCZwi952Dtl_xzV3QuqEjMjonQmSjexuBOrndSDErX5N0K0DF-G2j5NQYbtUjERGfWxzT8yJGC285dOPcKbyEBsvQ2ocwO7cH1uZJmPkth3qgmbNex6nIfoKTKYmTO_LlhRh3f7Rxb8BllPLtVCAtOfyA_145r7Q_rq0OLlL8Hm9mw78yzYc-1SbVvCNLkaunv3mh2SRep8CB_Itaqu6_zoWUiItTeF1H9VonZ2msH79SKX6bpOqH3oOrlOCkjYpjGcLeb3LDygF8M2BzD4aILlQfHR6xLVKBJsbENq42-iWwCgqQamNU6ABqKHXqse53sqJ7zzBmedW1OyjzjEIiirF8ZTjP2-b4pZzN6kPweo9b48ZxBhOKWAkYmQul78pack1Fi0Tawz_2TJwyBBb-MFjj5RwqBLu-s8SwKJhxyYQrt7RL3
      tokens:
        - kind: next
          row_index: 4
          token: BMrlD2GepsForCxYW3BnSg0F0Jt7qvpLaoQ_ztGcMV_87kabgPXii2tFhBQduIaNJDXzeiZSWp6yiyJVn4_e4SVnMKaYgwPsLoo2phLf-1veQNHuyhTaJvY6J3k4zKFBuCO0RGmOZ4JeQUp4N_ndSYdes4gyQ7MslzgBETg5Evsuh4W3vHu3EYSM_B3hhY-misjwnLv9upvSpGYraw
        - kind: bookmark
          row_index: 182
          token: BMrlCIkZ9g99fLxApvOd9kxMa3ZFOjD8JrGmyCE2oUts4Jks5QP17OUecJl0hxXpqFHJ1uhphYTK6JX3taAPo-AvPyS8MxXanVmMqoN1ADjPmQO7chl3bf_qEzJtutRIEB0buKyKrgsW_6d3JrenZNgBzEzNEQn7q4iEhns53Hjs0b1P65rbuQnNX_04qGSsu2EC0F_C97l41k4GdKiAx8Y-8bfR
        - kind: next
          row_index: 380
          token: BMrl4sEwjiklYsMrkv4-QERTkK7mKzrtuvnjMZ8S4VfNvOy-48Xxex-wPptOpYZJvjKdD-1XB3trOAGZedEuXIQo6SDoFhBLDQOgNCTMT0u-i-N-NLrEoSYFO9Cm9YY5WRpKaAHguj1jwItyj8Ap9yXYuKLvv52RzSrcF85iOBwJ8h5Jct_kE4AcY7vigBxEOsnyj1yeOpai4E7CpLcFq5Sawf10bw
    - query: custodian:carol
      order: newest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: L37RrtABYQxB8ZxyJhU6gFDyb4wKo93L8SebwecLjGYpkjkPOCrlItN6ZzB_8Cep4pSRh2dWmezB3mnv7zauLkCAtVPLqJ3sll8Be5qsxbHX7RqKVK3fxL-sLuqBRwj5Fj-MBbyBJw2Tz_aw0TFik1ac8pl7RhR6QufHlQlhsvEBYmIL4azD2B8MVoAkKWH9hO-bP2byF1TeTjcKOP5d8ZItrFii28UioW_zGCyJT8EIu6aqlLmSnQjozjOLq0yj1OmNjMQagqwCiWqE_r7Q2-q45rQu14V3xzA_fytOEN3qsbBJoOH3OqthPkJml_uZDtH17cwOocQ2RHoQtFccQP6G0DLk0K5NrXj5ub7g7kJJDE8SdSrnBOxujebpX6SK79sH2mnZCNVvSb-1Ycyz78mwm98H_LzgTOIL8zUfi_YmTKoKIf6nRBexbNgmxz1bfWgfRGtGw-jEtUISYbNQco5mNYj5LDG2tMF-dxS3Nt52i9QHX-OlRrV6ZwPC6LpLOOv1KNoHG1B2TQXYNcwIHArzAAQgOovCht0vmUAWNVnBw-NMebOOA7JF-Y26H8Gnlbmi0TK8qyLOLZkKYjsylU9OMITfqS7OTGqk3l1gsIu1g99yY538wLKYk_MSxRupII5fNopXnXPQmQKs7sqrJdWMHBMZXkQYQiMd2opHESxcumvCj1CW6QNwkSyp8JcXN0mZZPXx-_VfnNvXU9SSKHSF6hja1OegHfpjYHUtg6-W80KpRtfgcoxfqWaIN8KlHQ4fL_pyiwyglszQyKJBPBTQWr5Y5LbTGgnV0HlRKcGEb85bJnWfkDHM3SSMChgxMsA3bXGGPufXYtVYHRU3cbbgdNJrDhgqRwwpNCak-VpeBn95g_HC4rJkI5DVLGy2-mG7ojNHWfH3144z
      tokens:
        - kind: next
          row_index: 4
          token: BMrlTBF3XBHv5d49IuOixy01n2J390wT67PeCenZTmC0cZ-8PSZIxf6L_2jD6XJLa7Ur3YV67-nV-bEI3TvHrJGf7O_1JyHtsUhDgB7DdiyV0s_UAaefgXF0UPdwuLVHxhxmUDH9Wb6Dh9nqHiFhL5ld8Oxb_qK9rR_IxfUKuu316PQ_dNu2NW6IHoEP275_QRMJ-AgQytwpIIObHdkflpgMKpSN8KICghNUzQ
        - kind: bookmark
          row_index: 182
          token: BMrlXwct2d1MMSAVzvbjAPFal-v1aMEWuGYREAUG5BrQmCWQykdFgGRXGM4BpQNzhCBv8693jgFWVwgYpkAjX-E_3eYxQSf8bzYiFNCMp_Vd6JSFh9tnhgyXI5k6J_f_umL79eu7t_yUIXc1NtHpEMojIg0cq7x48G6-d944b6FazyCyonhl7rc6dGq-3mBJQ1Re6KXA8H-ZEHRum3NqpzzPpCuxEe3azpynToSu-FQmneM-kwvlRR8Ztg
        - kind: next
          row_index: 380
          token: BMrlR7gdsYxOf7Xme_4rZZq23-FrvDTfHBssPH_-oRPf8i2BhnxRNg0pq_-q9eF3C_qjDdIrGSYltpY7TEglb0IxidYsHFdS0xE1jQ8pw6aK0D5hT7D67vzAQlKLd-nd9sjBMW3fYuBoQtbKoe_2ZCEkibsfNF5Brm7kjZM8faGBU2PihbupoB6p0KDl1Gs550G1O-5GImACy_ZZuf7RM8Dvvas4FulhU1Ay0WyQSI1ILsvVaOs
        - kind: start_time bookmark
          row_index: 426
          has_previous: true
          token: BMrl_bvlRHXJpjAsEgQeWuo0DY-BD6IYACC3XPSefJgyAMQXIPNDQZqUISUbqIZMD2LXNfHirL0mWnZA9En5jpf1byddoAUuD26UGuF9tzeaLt82qgj5dxPEVkwBpdvoLHf60LAVmht_BzLOX2_iYWkqSeWHdJA5-smKDlYgVrDyKTzPukcHvpf30cqqPErS9vjonUAKrQBlzhsfdh0
        - kind: start_time previous
          row_index: 422
          token: BMrl69bUNBQhbViRof9-FHzV58fLgFqNgmGDtfVusxcKoizUNvFfDHseKALIgIlTaDTcyQfLuO8pzT7NiXiNXAGTp4ZujmzStSyKRhrWmwaGQToTXRiOfUYmGJF3yFRc40FZAGPldRehTqKMidjLhOPjWAGPMoo6ywXWwdTDPmvPWW75UV9kQM90ZT7GaAvd_wOusr6SqE-wbnFwT_dl40LNkRmrAt_B
    - query: custodian:carol
      order: oldest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: 4z14H3WfNHojG7-my2LGDVI5Jk4rHCg_95Bnpe-VakNCwpRwgqDhJrdNbgcbU3HRVYYtfXPuGGbXA3MsgxChSM3SHMkDWfJn5bb8GEKclR0HnVGgbT5L5YWrTQPBJByKzQlsygiwpyL_4fHQKlN8aIqWxfcofgRtKp80-Wg6UtYHpjHfeg1Oja6hSFKHSSU9vXnNVf-_XxZPmZN0cX8JypkSNw6QCWj1vCumxcESpH2oMdQiQYXkMZHBWMJdqr7sKsmQPQnXpXNo5fIIupxRMSk_KYwL38Y59yg9u1sI1g3lqkTG7OqSTfMI9OlUsyYjkKLZLOqyK80TmilbGnH826-YJFA7OOebNMw-nBNVAWmU0vhtvCOoQgAArzHAwINcXYTQB2G1oHKNv1OOpL6LPCZwV6RrOlX-QHi952NtS3dxF-tMG2LDj5NY5mcoNQYbIStUjEw-tGRGgffW1bxzgmbNexRB6nIfoKTKYmi_Uf8zILTOzg_L8Hm9mw78yzYc-1SbVvCNnZ2msH79SKX6bpjexuBOrndS8SDEJJ7k7gubj5rX5N0KLk0D6GQPcctFoQRHQ2ocwO7cH1DtuZl_JmPkthOqH3oOBJsb3qENtOfyA_xzV314Qu5rq42-7Q_rqEiWwCgqQajMmN1Oyjq0OLzjjonQmSlLaqu6EIT8yJGC_zoWUi28iirFIt8Z5dOPcKTjTeF1byP2-bhOH9KWAkVo8M2BzD4aILYmEBsvlhlQfHQuR6Rhl78pack1Fi0Tawz_2TJwyBBb-MFjj5RwqBLu-sxL3fVKqK7RHXxbqse58Bll3sqJPLtVCALkau7znv3mzBmedWh2SR4pep8CB_ZzN6ItrlOCkPkjYpjGcLweeb8S3Lo9wKb4DygFU6Jhxy8ZxBYQABrt7RL3
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BMrlSxONKsjOJl4BJ0PEnqxJ7bbs17xLI3KkmfeH9LpBQcwe3g31GWJ0m3Vs9-EzBC7HIZgtYA-qgfon-3jnTvRDdLltAIk738BlEUIQjmXU_dCMxmhOd93cqfLHNffH01k-xP_aSeEYZHR__slUWWVA_iJOrKiGBI-kAK8Vl2Gz5KBchZURmDPfltOqbJ4Q_oOVic9ZxSo1eAS4oEMkMIUBQfo3NJ9MNg
        - kind: bookmark
          row_index: 182
          token: BMrlm_agC-ppiRFzvakQR2wQc1jEJLvW-E3TS7QB0qEZj85vfq48-nusMwcPZQrjXe9m2d4yGJ7lr8x-mSNdV_AxZt5YOsLXSPYN7CFp--Wi9nDSMNMLMTwv5d7XlX6YKw6GOwvpphSwq4KAVPix1xOmifVGHDnbAD0rbN01b2VPDduorvMWY_c_fqGLb-ioX28CSmqdINoZmsMVS-zIUNllY4nZnSqT_tQ9BffsQ5kMw_koQKFQ1EcWkcX5dho
        - kind: next
          row_index: 380
          token: BMrlZb1sJ37PRte1asF-d3VyIfSZkcJ6y0k-cMQkgS0pAL6FMI-CcbM0kGXlw_YbOMCKYB8GBemKgMvYj6qPkm6nZkorXGRCuJaQ4EF9emkz_k8iVXYNpMNxoc25-4C8hkOEAydsi70B7ZhC3D4FoZjklrq3tmNZWqm86IFhrxWcBEfY_zmOQXAAP9QobgFH3P4VURxmqKrvJGwOJTZz94INmKTAr3haIxFMrL_YNJSMXifAYKYqeUaMfA
        - kind: start_time bookmark
          row_index: 30
          token: BMrlZpOink-t2nuGTu6jRqEzRcFxfsDnibsbvU5XXDx5_sG21WWo5Liq4lLxgMTRf3BAc4e_ES6IFNTFof5epPlLC_qU-IClyx1AU1Rio8segsX0a9FXj030Ym2IK0Ny2ZCeaON-kdI70AL91g4nUWTJY661dIfOFCfFn_yvoRM4ThKJhwEL-lwUtvlBCGt3Ywaq_fVybcFyjaW5WyE
    - query: otter
      order: oldest
      sources: [seekable-ties]
      rows: yvGWS_YkH-AY6rKtkgNtyPBZcSKwNwRfmo0dZ9IS7j0Irra2EFdCEBmLBvjdIWHowiE6S0v4ahule82VNVe1SxtNmjVEf-j5YyZDu9z3OjNQeW6YXY9UMV6nqhOMl8jcrNPwyMyW7Pg2fYTlVvjXYux1eiUtkXgHiI1MLn7OmE4aENGaIrU-CVmEjNHLxhDIEIlqXXczkvxmsNIYIgvPZg2gYmOF3FNAn5eL9tHcgvQXNjo_b9uav9hCdAyucWuC9zFmnlKS
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BMrlGClH-mR0R2XUbVgF7b7Z0Usne15gUY9dxipDwyJ551JiIpynVc4J6OL-09gl_90oy0o7FDZJVzXq2D9E9XVe0k0xfEHbqUQs8h-ZVow05Oq2XfwR5Eo-3ZJxsuWbUzaanc7JSttZGdb3heVp-uj46YaZ2KFTwHo
        - kind: bookmark
          row_index: 52
          has_previous: true
          token: BMrlSC6JRcIY0IaTTFRk18QCUA9Zj5Ts7__s8vjZtfsKANm35MDS3A82oJkppTo4XGjIw8BjK54ZUUrA-2w4InwviwD6TVyii248cn2dYsRln9YdAQQTGfSL3UdhnkOwtaR60PdZgqpoJF3goxwXg-7Ib7Ggmf-44yeOj23U4EllcINBen0R4WOjzo0V7d1iHlggptdpcU2h92umtBf1JDfU38TIB3s6YEcImfHLjv2tFgVd0623k62h1YovZxGe5vHeiK_pUJ5MF-c
        - kind: previous
          row_index: 48
          has_previous: true
          token: BMrlUPJPh0Ka33M7-NGhYV9HWcXo0LX5B1l1dy-mIO61LLQI4ufjKTszg69awvd6DRhchpK3wlRdnD-Nu8uRsYhYLyrMTf-frR6acQO4CyQ-DgjZ-dEQyDVGl7RC9ypCgA07Ziuclwbh_fy3w_ax0g
        - kind: next
          row_index: 110
          has_previous: true
          token: BMrlI8xqvy7Z_In-QZXPkl-1E3Z5B7a6uYUYi55_joDuvYQuhywQGinKRXrTlGRKpVfBtmTrYfXTtHShpAk7oDk09BWgoTPQY4YmJYjaIU5eNe30i0ZSzTeu7Y-flKkTkReaOb8dF-qfukT4By2CIPHjrDM
        - kind: start_time bookmark
          row_index: 9
          has_previous: true
          token: BMrlAQcvXp6EvGOrK6-uVPwV2c7tj_ndDZ3kBriMqWSbkwOM9rmUMDRVdlB8bRvBK-DH7VaL9G1MVHVgOxU6nyOlCFHXPCj1UGkpbHqm5hYOreNWE7XQOeGA-uI-QbRu6Grx3YnjPlfAJut7xw
        - kind: start_time previous
          row_index: 5
          has_previous: true
          token: BMrl5_Y-226E8QH6cU1E7NbXA0iwCCNOnSPpSml3YGWyFsc_W66c7UefIaCx69fy8nFoaMi9ckcQSjhtLaqzdywiVdSZO8vKMcDAD0Xp2gLisUnvFolPgKPGBg88COp5Ss331fvCPaSTx9e6hOQrRSr3Px80
    - query: otter
      order: interleave
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: JfewyvziFeCRmIaNQ4WhmwTylEO4GPznGWS_YkH-OZgXMTjGi9bDZBnfY3O4qv3xsf1POvAY6rKtkgNtyPBZcSKwNwRfChlSYxMfxruchrKQFR2IKIbHY3UVDbXmPcjr2bfa3Ymo0dZ9IS7j0IrrGH30675rXD5VpoQ4K8izV8_2ZzmJq5UfC4a2EFdCEBmLBvjdIWHoakVXGnRrinpaIlqxd--Ju1ROCGwiE6S0v4ahule82VNVe1SxtNGCxaQ4TIPgz9-PtuUwJfI5jM_miYJpSI7v6yHeZQDNlDPzyxmamjVEf-j5YyZD56PQ8UXGV4uU_34THjS0ycKn_hu9z3OjNQeW6YXY9UMV6nqhnhgrJ7kD7bcVLOQ0F8vDXYnqg8LZNOV2artN1bZqchOKGfZyOMl8jcrNPwyMyW7Pg2fYTl9U4fm5NxVxx8_8DyWdVFEEjepyHGO83j5NVvjXYux1eiUtkXgHiI1MLn7OmE4aENOVxwEN5VPjkyVQH1n40KeLu59mq7th-gFYioGaIrU-CVmEjNHLxhDIEIELChzTWCxvH-6dUI25wzCCrQfiVE9ulqXXczkvxmsNIYIgvPZg2gYmOF3FNAn5eLyH01hIf0OOHSX1mu0TKgVrCCkqNaFfXA9tHcgvQXNjHD2qjGGj5Cjj4tgHrnEsMI2Zn3z5pWo_b9uav9hCdAyucWuC9zFmnlxVdWQN4pb3VktH4yEhR0o9mmnZYqKS
      tokens:
        - kind: next
          row_index: 4
          token: BMrl7ABiwxkI01tuVVeuB__eZfygB-oopbyxPZqgUMX9GlfyAYejYZTp3vXGM5FulbfpkqeLU_VSsAMCP-zs7Ie9iw66akOAR9QdVtwWXKIybH0MUMzcMQZnEJ74ossOE4uymwhgfhnngMZENCDRfE7zrFvFKOSTluH6zzbgROqop5mIIjuzSXdrcT1eTPa2FJvPh3OCAvsFCFDYfUfMovCUT2qPy3tByCnyh1YTnoMkngyCDFJo
        - kind: bookmark
          row_index: 148
          token: BMrlw1_R4vLY6HjW1qxk-ulBETZZEeHcXAXqXAERaHMQ8MhCd-pZSFDcSic2NZXwNamvourvI4u2dPAaSL-96dLaJ0up4Rp1B4O70cfQjiCPuOsIUaUPiP2609XP832uv3W1yRbKGdiWnGDinEFZnEUpKouoFD3YLW7BmtgUyCH1FK2T_RIgLxfY5ETQr4fFRp6bpEUWnLCelIGjPeXwRPq3C_ghiTQybFG3r0aOzjfBu5cKaD_Vw8d693xErdVTWetWaBr-MtbjiCTi_hn9tqmeEOtpErDEVt2DjMlLS92mVNoIovAx797tulNxGcpftRJP2LZon4qGSSV6t7YpF55XtPrjTYcDjhv2N6LWoeOeD4JWBrlUL6TeAWtNvDBznT15vYBMfgTW8sidmG_M8w
        - kind: next
          row_index: 308
          token: BMrlTQfKZWUwJxeEljVM7WIwdP2RwpgXuiSUE8otGjPhW0fatNx87TQZIMoOKVCPOxFGAV_Y3M2WXtFuaCV6XTlOc5kuSgc2ztSMDj9kKWA3-7h2v3NBv2usniwt-n193OG2GB8zffdbhO_ViXj4RAV-srtyKZDEJUW9HJSVsKGxrpNh01PrwCrJ0TOSzCENnlFQKPh9CvRZ9T5IwAe1v_Wq6jvvYDEgdttDvvYlzNqRR-TlWaekW1M
    - query: otter
      order: newest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: xVKSnlFmjj9zYqnZmm5CuCcWGjo9yudAhCR0Eh4yjGtHVk2qHDVrKg0Tb34pQNmuX1dWHSOOpWf0z5hI01yHn32ZMIEsrngH4tXAFfv9uab9o_NjQXgvHc9teL6dn5NAH-3FOFYm2gZgvPIgxvWCNakqIYzTChsNxmkvczELCC9un4XXVEH1lqVQEIDIkyfiPjxh5VrQCCHLENwzjN25UImECVxwU-OVVFIrWdGaioFYEN4a-gthDy_8x8VxNxm5q74f9U9mu5XYeLvDF8Q0LO0K5NcV3j7bkDO8HGJ7grpyjemE7OLn1MiIgHkXUteix1YujXVvTlfYg27PyWyMPwrNjcl8nhV4OMEEqhZyGf6nMV9UXGOKchZq1btNXYar6YeW8UPQNQV256OjjMI5NOLZg8z3Jfu9UwZDtunqYy-Pz9_hKnPgycj5TIS0Q4f-VEmjxaGCHj4T_3uUmayxPzlDDNZQGnHe6y7vVXakSIJpiYK8_mQ4po5VXD5rCGROu1-J67d-qx30tNSxe1NV2Ve8ulahv4S0E6wiHoIWjdBvGHmLIlEBpainRrdCKI2IFREFC4a2KQhrUfq5mJrr0IucxrMf7jISZzZ90dmo_2V8YxlSChizO4RfY3nf3YfaNwKwcSZBbD2bjrBZi9yPNtPcXmjGDbMTUVgXOZY3bHOv1PmwWhQ4sf3xqvaNmICRFeznGPziJfO4lETyewkgKt6rAYH-YkS_GWyv
      tokens:
        - kind: next
          row_index: 4
          token: BMrluo5hurCuQaflJmQ-fXNcEfMd-uonbuPdSsBEdo-TIj3wGnLz_9tsgylCp0mkFmsBIaoT-eIgLeKZjW7gYy4JgEvST9DdJ-Anfdi2h-P19fvtpwWWcxWIN8LL8S9ujC8J9l68BkMWYh8NbLArnvOw5NzGWKJgC6EdFcCsVYmLnlTahAkLXF9Ni7mntmYwUH0vgysXxE8DKfQzde2RxeOOWQy673XOr9nClbYC48jvcaeNJcFWnwjEIdEA_QifFhrBoT0
        - kind: bookmark
          row_index: 148
          token: BMrlC9v2L6u67NNsnI0cMAVIW2TPVljEdbD30OcCgss-oBaSNDuHHSCqTSLAGCwYvK_Wqx78GEYDqpQRzVl3bxA6XButeL4icopC0Qi3NnBttdpFxFJxNkD9SwyZfQEpTYwytDQs_ey_Iq20Iq2PyjGMnSz3pJOwF_SMwBseGac2_KQswmmlESzhqV1R9Iba-qxkXAI2yjz11ZCBC-1-mKNYR0rq-4WXW0T-4lsFooKbJ5FkN8WjXFaKaTpA2HCvCGAHQbB7sb7u70Xd7hSunIWfhWOOS8rvH9fD6_0yH3WnEjL4PQ70Lx7sSTW4wSH7UAOqKWvQ8XfhdeEl20h2Cvvf8MbuwuI1f4ZrswKH_qJHSzYuxsJA6-_9IVO7AhbMywiu-9fe3N1kDlbNOXd73X7F0HBEbHeEDkXMFTY_8tZ88oDQw7A3yC5v
        - kind: next
          row_index: 308
          token: BMrlAuZhEGWPbTu_-dGuPjOCqVIwJK-yCIAQFOCVxQX9kvqqmQQxDN3dnPOaRphO5mGk2_iN07F1MWwaR_tJsHApOhWZf6GZoRkyloaqBH-ni0bwGg_cJmGS-w2Tr3i4o52UmajEECVZ0YGH_zDr1dRQLWQWxX_0_8-JAjDxPFEtIEoO7HaD3ASszjLNMBf4_tYT5iPqZAmKNMKP47Y5D5nq2HBGOEArastBq88WOj1kx5s6JfNqnXeYj3dfMeI6Ih4WKCXifKGjTg
        - kind: start_time bookmark
          row_index: 359
          token: BMrlh1uJfVSbs4Y-IW-W07V4Xx0FzQ1apw2cm4mKJQGtV7Gu7goihM4Bp_eEx1do3B-RtJJiiKIyOSickTnmJ1uYhZlR8EBknYbPQctjn4-GKvCwaPqkKWVoAlJUINUkF7ksmm0LTvzfydClKjrs_k_99N7BBPp0-V8j_m0xSy1ozuKjE_UkpaIHXWMNcN95FHyjbLwg3dRqXXw86BwKjZChRUHdBh40tCiAg4UhWvhjpoppeDar-nMso15fQE_VERuu-wsXaIWK2xnORL8CmqHG5tKJofRNWoU7EQ2UBcNRTkGwmkr2cUJ5ZLTMcTp1Kvmo4DUyK_4wpfJnrTf-U4-AVpki-Z3r5GXuxsLEjA7cPUd0LRVyEcFpSXAOScAdYGWbzh4YnPzSudZEOyVOfApV2l6lwFluWfCYo6g1o_0ogXpwuPuktEAx3g
    - query: otter
      order: oldest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: yvGWS_YkH-AY6rKtkgewTylEO4JfziGPznFeCRmIaNqv3xsfQ4Whmw1POvbHY3OZgXUVMTDbjGXmPcNtyPi9BZjr2bbDZBcSKwNwfa3YnfY3RfO4izChlSYxV8_2mo0dZ9ZzIS7jMfxruc0IrrmJq5UfhrKQa2C4EFFR2IKIdCRrinpaEBIlmLGHBvjdIWHowiE6S0v4ahule82VNVe1SxtN30qxd-67-Ju1ROCG5rXD5VpoQ4_mK8iYJpSIakVX7v6yHeGnZQDNlDPzyxmauU_34THjGCxamjVEf-Q4S0TIj5ycPgKn_hz9-PYynqtuZDUwu9Jfz3g8LZNOI5jMOj56V2NQPQ8UeW6YarXYtN1bZqchOKXG9UMV6nGfZyqhEEOMV4nhl8jcrNPwyMyW7Pg2fYTlVvjXYux1eiUtkXgHiI1MLn7OmEjepygrJ7HGO8kD7b3jcV5N0KLOQ0F8vDeLXYu59m9U4fq7m5NxVxx8_8Dyth-g4aENFYioGaWdIrVFOVU-xwCVmEUI25jNwzENHLCCrQ5VxhPjfikyDIEIVQlqH1VEXXn49uCCELczkvxmsNChzTIYkqNaWCxvIgvPZg2gYmOF3FH-NAn56deL9tHcgvQXNjo_b9uav9FfXA4tgHrnEsMI2Zn3yH01hIz5f0pWOOHSdWX1muQN4pb30TKgVrHD2qVktHjG4yEhR0hCdAyuo9GjcWuC5CmmnZYq9zjjFmnlKSxV
      tokens:
        - kind: next
          row_index: 4
          token: BMrl4Q_az9BtX4ne03Osrb-tuu0kmWdo59RAFiypaGjsEKINoFn8xqghGwzYnaAZ5ttWl_nTyhYNZYRKdDztwrGivaXSeZSiyOK3rTQHC8rFlYTm6VAhokjTu1VwrsATC0tl3TRui0wzGBhfH_xhkBmBiANWzYyGP1f0Ru83CMAdrgrWo5TV-tVun7SCGyczd2IC9aZjUI2tibdgKK_QToewOlTf-zWUVIFG6Qw8l3-ui5Sbzo3zBebAtj7XrkTpvc8pB4iA7aJPcCS77A
        - kind: bookmark
          row_index: 148
          token: BMrlm-bbWxEuh2MhQ43713zEv1qGpF1ri8Tq5V3msG0z9V1CYjfUDj_YW1DlDsBiOnr4xTVjceAvMOAcA9iebzoaSMA3B4A1fNVPGiyq8Zt3xLMc74mZPph2J18em0IodlzF-KTnLtaT1hshacfoEoHS5dcIUp8RvYwyI5UR5JxGSLchp4dysSW6lGfHaAKu7Vgad0B_bJaPXQsIdSmDgiYw1TfpGqLmCrPj0z1I3wGB3EVBSJtk_XYa8EmaE8E0uId7KkwJ94kP6wMKwQZEHvBGr68fKMVwYc92Xfhd4mnvWlry6fyDTsfy2GhpKGx4yw7jljO_kIk7iQsHdPnKQwBELCejakeGusrWbEYf39U_A_F6gOIZiNjvvnTCxSA5KuiWjn3ur-S51qveMR1E6iVEHM1DEPWhQI4ElvghKLlVJw
        - kind: next
          row_index: 308
          token: BMrlfjuhtkNiLqPc6WOH2wjllQmph1KEpZdgX8UO4f_EdUQOmV7VHVoclGIieOlhmwXkCPkLUkkNQKRIwbmr_JTBJoaW56Hs6WkvH1CmkbbSKJOSNeTb2xUihUaH5ScQ5IAr9lORABGSqduPwXNGERarm2Uf6ylZszoIepOOgxWRFiBYUAa6B3NPdEO2Ag1xnofizospCKv1rrS7AJHBmtRhSQ3ULhBk315RZkP106Av_PPtpbVHWAG_7MSlXe4F93HXq8mjGevQc8HOD-k
        - kind: start_time bookmark
          row_index: 11
          token: BMrlJQRaQftd9nTg_TKErzuHsU6eJ_xCl-umt-OwMtup0YlJbZpHLa3jqykb5qEscURG81mFFyjoKxxQrhSGOQ2emNYIdntQiva2WPq6K8IvB7I530tSGulMS8qkD6ZkgSnp8jYJKB6orTFMpvjVge3qNINbYNT8DwbWLHABjEv8Y-p22NaGSbr9wkbr4m9X3dJlDoPYyGXfNa_xRAdOHZpGRTx-w7HyjY_KnRTR92SwpLmuAJL3LJFzf5MVis-wzLhF4NfZgDlf6WBWxOiFADR3QTxsG60c9VSsLr_PZ89IcZ40kBcIH2BcaxvACp6fjgR4DRqwnCL4CvQZh7CItCfc2LWlH1juGXyPDS78ueAHdlzG-96ByQEXBxWmtdmBvtnrYAcy
    - query: zebra
      order: interleave
      sources: [seekable-shuffled-ties]
      rows: 1ljIe-F0hmhe
      tokens:
        - kind: next
          row_index: 4
          token: BMrljSTWVbJ6pF8A8dg-4E0RXQ_4_tVOPxDLjBGzf4O0YunryNeFFc9VkJJ5geT8q4bDW_59EcUeP4Y-W6bizTBHpu4S2bUslCj0FdVYHMTzgy_Vu1Nco6zNjCWpTYk-FUcYm_rf1G1355xJoTgZDw
        - kind: bookmark
          row_index: 2
          token: BMrl1bkWdtGChrXyLsZW1CI29UT3m3TQhFncNttHfjNBhei2bXcVGmO_pNGwQtIw6i9eL4DJYlZTRiKmPGZoGh8b2afpLwJLeGkex1FFReDJBqaB7pXt95OP3TSlHidEtS6hAaIfHn-rMcYmU9M2347LNrmIBgkcOXd4pxQsDtk-b7_hY-iJWM_Kblxuqj9_5dxQs1WlAchOjFzhWuCNs8x75fIAGSbR-1q8J7rmMSD_VDbnoBDDM2b-
        - kind: next
          row_index: 5
          token: BMrl2bBhGpkbReL4IchyAxVAqINzrVuPjEvF5dcngGTrpIkc4Of8JSvikIzSTPn-_61zQanvEA6PU8ZdNtDAODZ9wHGz9BeyJ6hZ-Ihn2jScWAxr03OPbP7F0xsLaUoTprQ1SLjWqYs8G7vHiJTF
    - query: zebra
      order: interleave
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: 7hht1ljIe-jm3yF0hmhe-OMAtY8z
      tokens:
        - kind: next
          row_index: 4
          token: BMrlX7IaLFca5qR0zSE65_UiNc4YyQN7-aLrrG1pDnuMGN-xE5tUtxob5RCAyFHpVUgNdV7aQ5BfTKWbnaTOohy3sVEnRfTVTQzrPYK2w9o8t0ZyPF0DZuBVNb5xAFUsxAtd4IXhz0UTajrjjIzvb8dGKWCAidtGg-P1a03aaToxJkTlIQnbKLLin-dqsv7n6pezYrQrwnQGO84Ktcj-ePKKdk8uWpaSVthdE2eholXLvgn0qPSeAxg
        - kind: bookmark
          row_index: 5
          token: BMrl4wk9gU0hP5qxvfKe-KZAut_OzCp8Ht94Lgh2G9vU5KqCmyE5OCSmhzmWOS87SPc39GU8mcsTdHyscw9cPOa4h8-AyiHW2XTlz3arnlQjLAV_aZ4nIRCyoIfnluN-1I40f4ZhA5622_8muFnZ3PXJBvDnbYNLaZnJlp0nm35NbI9X-dT0wegRtpPhnT9SMBzVy3DPN27_mgFaQpWgRAhmp5VRNWQN4NtbGysO-f3TyO8Y_S1GzaWyH81O4KyRiI4gUQxOVGffcPyAyLSym8DL0_sScxwbugvjDt--R0pxFLjnCd88XLVmLmzdG1PJXHVHwItM45Aawv28vykZ0HKmt_P_wNPoshYJV0RpVc4bsGq9jjxv-T8zNbdxupHszjG89rpuhAVYZjBMmWi6LvdhL5Qia5Irl3-5
        - kind: next
          row_index: 11
          token: BMrlulZEftmNO_saA_yGPWl5cx8YULgKG5qB1ouwHyxxpTmAiKCU7cI4SY6zfptQZ-AwIWlkjr87pNJ5dqI4RWIc3Nqh86T4sTqnYc-lLCFq8Z9p0DzUDkG_Gf_rQV9eq49_S7ytswqjXRaj9NE_lbSyQ63qVsW7tG82EZzOEoImu92O5Ldjyo38OO3XUnXFMaNMt2YO28B0O3NGR3bVzVubtOvEUcTPIpvdr2JDhWUys8g
    - query: zebra
      order: newest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: 8ztYheMA-OhmF03ye-jmjI1l7hht
      tokens:
        - kind: next
          row_index: 4
          token: BMrlADaRn2YP3YCNmfou9vmdz1LkS42iangmuqT4aps1kXSMFfSuFrKm3VG0yKR1I0BnvOjEVxKBZ6_QXpfiFTmoowbvvG8TX6w4RDmL9dF27pfWFeTHqd0B3e_Ui7yHRWjUL49TuoeF1zJVCEXTIMfMhc_tDnP6LQaHfvhPsfeQmtvANC0LZ-7pe8YTvEQky2A_V2NE_hQoT8QQzERI1isUS89JduLbn69I7zN7HLN9hjyu2mzwV30eQqDC5OthC-bQ3ZmJtqs
        - kind: bookmark
          row_index: 5
          token: BMrlP5-F2JFKRLb9R4CCH-YPTCKnRCVXWwJHsEk4HGljkONA4axs_ZyIddAuJaJ2r8abwyXk0H9DT6YW3GMVDzdXHVeY7TRzsVRija2WLcl3dlPNwFO9OgAohwZusbQ3MKyejtFYagzJpHlaFmPG0aBhHcxrF-raQNUwlv6U6ba5mAwX5CgloEjD5cHktRY50Y8cUfMfPONQZJ791D0Gbo9LgNARFbZKn4iO3_-BUsvno3P9dRIcnmqrenEjDl1dAbCU0rtrZHPgEO8GGrKJKMoSgSi9YntDI39Q0gXr2FlkJje3GFkAAKqg7S5aIWTQ7cLbyAlb4cXiWnwJ-2BIZ8Xp64QkYxf_L8DHE4F6vyBwCso8qYRWtYKa3pQ92rVakLgAasgoWITaSvIDaDQm9UqtbszlE9NR_LWP12BdvU8xMPPQOsWRnSdU
        - kind: next
          row_index: 11
          token: BMrlsnz9_-7ldwptUxilQgFEkI8Ej7URde53tlW390gjKVlLaXt5zGgwkj5DItg1sgAI6sUmFGTU4DCFEPR8YOjPzBWkOoiHt2xePMZl8czOr2pF59IlKH0XatTB5IIuT5cnnqO-PN7KVZTfwixsoJqeCpS0WYAJXiz-CuJ_vUwJDmE3CbIDY8Y4DNImRUrPiajzoaVH7j4jt-ZLBf6pe39WJBiohrZNNItgrNEQjkDHFqGGfJgucRb842YFAuYlXE4doSMDGjuhHkYL2CyQZ7nUDZdqpXdd9L6qQmQi1Nc1LTWPBJpclU6Zwsinu2cAEME
        - kind: start_time bookmark
          row_index: 13
          token: BMrln1aC4C9OmbfQrLaqzw49-QclyiNV45Uz5o9FoXz57haqiFVM2t1sdJ5DvTmRNwuimAU7pYSff9hBXB3LXtFApMkhOEZfyKv3jwcO5ffGjryXsC-bYGPkz4Fatahyudr82yRQjEkaIpZuBTuiDb2Poh0NtVc7NjBGfwTpHnCLArwYnaW80ZuwqrYTsXFInxMqc0ze9m2nPF1xh4uzsejL5jBWmwoJH5ZP6bzWzmisBj21ll1Q6fSeygXVniFFmXJ0kAsEt3sXjINpwwXMRTCVNQOYm2hlZL041D22efxfPqE1BKE7ChZs8P49wU_4n_A8Z3UoLLy6smLEQrfGmeXwLO5K2xJWkr4YFDOD8BaHlKyZqtRssDaGvPzUuQkZSeWXjh3M6CLTAxW8JshLJdIs61LmOyg80nPo4BiKQBhg0yK6sEwzX467cplpQDcugV52C_dFBD5gPOAY
    - query: zebra
      order: oldest
      sources: [seekable-short, seekable-ties, seekable-shuffled-ties]
      rows: ht7h1ljIjme-3yF0hm-OMAhetY8z
      tokens:
        - kind: next
          row_index: 4
          token: BMrlialbBMOGoZqRHRFHaSXEllqxqAT8X4MJzrn71wuZpkoDhveGy9MeUDL1sBc0bP2Jo_UaqPVa5hLoUWbWBtc4DLxlO5rY1ga8PXKN4EzErXVd1VrNhobq0oDmE_xdbgNNswPeIzo_zyCBM5PtjMdw2opmesiTrZ5O8gNfg5OQyMCtl0S6xOzk0fZ9U7lppZr7jdTeTKHQsmPpQ9l8SaLFD6ZZkqddyh9mYrPnZK63WL9NK0iK8MyusCFKy6lJ4z21iDoqOC0
        - kind: bookmark
          row_index: 5
          token: BMrlxwXNfSbIZ4yLaeN57gGTnf5Y7SGXGflCxossoJ4WkFiwWkERZGw5xnF6YEz96wsMI0PxlPCqo9Eu_VRb6bK3e4LLD07rh9FVhlGdQowwm3NE8yo-RHPYD54djyivlYFVjGFsWHhOcRlT9N30Mum542XBgo5_3sd3T0tPyYncGQ65wjVoXAgW9jOLGJL0n5QbLK2zYX3Nel228YD66pdaxqo1Qyoy8W9MpI1BfBhPFfM2-a6NEyRH5iyB6ElBV54P7Hsn8ws48YSIp0-zPE--2Kco_G6qO_Y0n6a7n50C5TXpAITMl6Q9vlBe-8SI_1-k9o-nzoEgTDgo0quO6ugoklWRYvAMABBTGj37vjGZOazNxCPGQMc4E4w10_uvBDiHS7_n61UPP9kAxePXkYaXtb4V1uXKC6lgbG4nqxtzltjHj4mCv--QwPg1RQ
        - kind: next
          row_index: 11
          token: BMrl0a_siOemOWw_VgLYGnm6gh1EZpOM2AhdQddtAHI3Oz2wAlumIzWjoPkZRpNF1ldJ9ciFOD_Ulc8wnH3slg5BxDXztnIWvtAp7Sz6kt35CSfH5h-Qy4tvD1d7LjWhkddpc2f2OUUskMfR7Ialni3PYVI2hc7wPUV6dpVqa1FxALJ3AYjkuO4Wweuc8aOtiZ9IkJ7vVkMWt2MeZWI0jRapja3JlmmluKRj4in0TSyQ3nERhRjLr1fEsUu-FUGu9zfVKs_VegGv0740fIKKBDy1YPtvfDkD8uE7xgJmdgVHfqpmwrPRFciZ-EUQ3gUiaFg
        - kind: start_time bookmark
          row_index: 1
          token: BMrlg9MkpAGxbJQrxgK1gUUP3TW31vik0GqKTMPpRpCmtcX_gwvYv4T1Abm46_YmRjA4XrqJvjN4WUkhPQXhDC-nGtY89eWeYtFO0SjSKwJL8sWaAcd1uddxqWd7IXI61Vc2XBijZDiI0mCy3UXuKF7-sV85XustMOSoC6i1bzIjWuRH5ITMON1HqS3l0mMFAgAkAUFXWzQZ39V84xzMWfM4MxmVaJVf_NYR2uLvX7gh9a7CzDNUHzn3rCrO7EtDRuiWLQhnpDPN1ItNUb_7AFf_CEsND8d73ShrDoyXhIAAMSBfOZzot3O3gYQ42uXW8HxqGHKo0O9Edh5XivWEBLVDF5OadFgES-Ka2ODn0ll6qYrT5NJCYrusaLE7gWBhOQDmg-PiB78JaxD8k1jevA
    - query: custodian:carol
      order: oldest
      sources: [seekable-untimed]
      rows: N9j7W3xXKmdcc7TcScwYqAF_0JwZlc814N_Z5a85ayJxtff32QblTFcHSdXlVAlZQrR5_gGUU2KvwiVHm6Y4BDYIsWlECU0n30ia6k1MVag2ybiekx90j1x-7Iy5eVnwTxCoid4aTNwFfJxzENuFHUZqRHYQTVyaUTIn9b7eHCXu0pQj5jLAjnCMV3BFAMJZhaWLx9X5NdS2mGO9oGJ9qyTSeJxvi2hzF7ewC3FCwDX9fX4mD5TcxL1KdKGFmLgigNu4Cu-8wrbU5t3EgsA7hG--kZB4o2T02MB2uv3u_RzdZgeJQlHo27oL_4njaYLo0I
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BMrljGVqHC--1VNWNnXn3gztMWsnKtBtYBOBtGI8Fh-HWKoXWlu5pK9gTEC-kF86khG1my1mmu44DXc1JPBXEoEkt7Hk8rkQCsItPQlHnN2cQp9p6Mi2QoXwu-pZjwkY6XImrNEZwDmREg7BxZ1TKEo6hE-2bVdINPKe
        - kind: bookmark
          row_index: 64
          has_previous: true
          token: BMrl99AMfeYnvKuiaKX7YVkhTfcEE1HjKzQTkI1YuWi4GbMtp64vaBRux4l49_LQNxGcpDeM80-SAZxCFOXjTGdpBCU0FpVDifEOeoUJnudRZ-WI1_129fCMwFEtt1-LG4DlSHldFxofWt46KrwnyR0c08GAFEk
        - kind: previous
          row_index: 60
          has_previous: true
          token: BMrlSfynLmadXD-s6oyNpHnYoT2733vQ9kSSBPclheqxTbSXn1NM_uPYEHRrYfz5atiWdMK_rENcDRN19YbEyOT_0aYbh3ppGCaZ7j1SFM_zdYI3qP_X6peZMujf_AdsrFB5KUst5qL2FON6b58gqNJ7
        - kind: next
          row_index: 134
          has_previous: true
          token: BMrlkKBu_y-Bgo3S490-O9HUaiQA3Fa8cB32w4nKtvG7e61sGsjtzM_0NgDqKFDeDO-tNfnBRdNpcO2I54_-CT8p7T-C7FtCaj3C0mVZCDwH_w5pk5BQz0f9IEUnaP3tCqcmk_LBJYvb5CZZNJFLHu4-28Vq8dQ
        - kind: start_time bookmark
          row_index: 46
          has_previous: true
          token: BMrlJiY5sXzQYdHtTcXMRe08nxYso8X-qpL9WcIFB6AF-geoM4ea2gpZrgg1vlHzS8PUt54ipi8bTWoF67MpxBe3fEpG9z8-Jgy1BQDP-q2DZDNA8XNoh5lsdu3gJ6-M_Et5yjhZ83dC2V1XMw7Y
        - kind: start_time previous
          row_index: 42
          has_previous: true
          token: BMrlBp9u27kvJh7Zfe2-d-FRWrMdc2LAlVElLM8NbiV6uNrxw6YMS-lMjY9arzettGvsc22BKZl3Hy1_GtfvMxhOI8xmcy3c4vMMcjgTZkkdIvEForK35ODLcjCaYa2Czjz9HesycrbmiIFHSuzMwJJw6Q
    - query: custodian:carol
      order: interleave
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: DJFsN9UUezsqX6oupsnzOZCcWACewoQDj3Pu6Nb5j7W3xXKmdcc7TcScwYqA3cUXJ4sXqfyJm0tzcjnCG7kJB_-6FSCXGoD6XJQm1OSwB0F_0JwZlc814N_Z5a85aySoJtCkPPQufy17xzQXPele2GyCpKVJ2HnJchJxtff32QblTFcHSdXlVAJk4YhI1zUVgumRIqxxSAuZxgecwaLryBmX8BxhlZQrR5_gGUU2KvwiVHm6RbMcPw1vISxH7HfmTR9IBLwmGC3EbNGhnS-zI0Y4BDYIsWlECU0n30ia6k6APcgDAnnuHyIjsuaARuBM-mU-ADuWR5EFHpcs1MVag2ybiekx90j1x-7IPbhRp_9k5X9qypxZUcNw3WYn7DpbL_A33zXgoN3iy5eVnwTxCoid4aTNwFfJFSkltBiDa4GOyRj6lO--97U_Eki-7RiDEwsCgo3HxzENuFHUZqRHYQTVyaUTDdZMR3KpJR7MVVSqAICPlfkJ89e30DJFtfB9JYIn9b7eHCXu0pQj5jLAjnptFYndlccpALlLZenI16YO8S3uil4pdenJRqoK7TCMV3BFAMJZhaWLx9X5Ndp2WJ_Idv746W2CiwNRjsYtO5rOhW9yb3pewNS2mGO9oGJ9qyTSeJxvi2Z_-5lF47UzpTwFIt78IoqKOECmS8r8Bh1z4EhzF7ewC3FCwDX9fX4mD5KlZ8PQxtPsw7d3EQrkckIhBAPDvZKPRXm3Blx1SiTcxL1KdKGFmLgigNu4Cux-WyIxAj_gqD7mbO-BplB_xSwzXTfzXzHwog37fO-8wrbU5t3EgsA7hG--kZH3cNt34zIM3PZ7oNpgzn0QNXmEKIapk64wuypQfVB4o2T02MB2uv3u_RzdZgzinlRUK9xCNQSsXbhkKw3MqYL_RLH1H76kxYSdeJQlHo27oL_4njaYLo0I8ee7yqqGFNZHOtewvfq4FG0UlVOswIU8cSRCcxHgKLrcGF0fzmC8ycM1Eosq6FGdrtvMkNKbV66imGBMNCo0xb8NK0ccvX2oYxXhSf_kxieLs1
      tokens:
        - kind: next
          row_index: 4
          token: BMrlTO0LjilAJm8z1YS73jk2xWe8LxtIgj1b7F6AAgPoPLg_BdtYBRx-X4pyHpaefQ2oKrw5Tvb6vgrk7M_3l3cV0zL9HL9WMA9K7nL30vtfAARZN0KC8H9fbOrlqVlzTyZSP3WSGDBR_2XUDH0IhppArfzB-xtGxYxEdKazKsFkrAYHbucD-Ni5SZ3R7bD_vSx0WRPebhjNoKr8F1skhBbJSU3IgrKwkQ
        - kind: bookmark
          row_index: 210
          token: BMrlCwEIQdeK-R8g-ikB87eoN8Q0KWGq8iNge6q_MHZ7SVwFY_9m7t_szZaGZjd90h5ZB-DcEWCyUYcY4D_-3nbr2QVak-JvF8Er7pJegY_jcg-zp5fF44tpkK74hnnkxmbh31YoF1T5Zu3p6hgxeHmJrxYfDy-S4vZzM1Loe81PA_34RCpd0yhL1mrONgFvkf02lMvd1JqaSHmF3A5yWCb68X47dI3MhfwmS6vNSfgwYbru
        - kind: next
          row_index: 439
          token: BMrlcGJxNsjL-g3zw64gsxv9FSuYCOap0K9kBuWumiTeJ1pcrEA40i-uaHJDumrxjduO8fyagFpLYuavXD9qkCR88mgpf0QN2aZeQm-YvmoDyuwURzNxxm8PdM6BoUzQxFH057gI4jtua-66yUdhTPWMQeszuSC2wkjNWlJjiXe87nC_m1TdBF0KZtOkCrgc6noTykqgJvM6TYf8e2WeL04eKAomj-BEheJyKSAc6HYDiwMyOmnoCnjIbpw
    - query: custodian:carol
      order: newest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: 0ILoFsaYOZnjCcWACewoQDj3Pu6Nb5-6_4FSCXoL27HoQlGoD6XJQm1OSweJZgB0QXzd_RPele3uuvB22G2MyCpKVJ2HT0nJo2chB4kZSAuZ--xgecwahGA7gsLryB3EmX5tbU8Bxhwr-8Cuu49IgNgiBLwmGC3EmLGFdKbNGh1KxLnSTc-zI0D5Ru4mBM-mfXX9U-ADuWR5EFHpwDcsFCC33WYn7DewF7hzpbL_i2A33zXgoN3i97xveJU_TSqyEki-7RJ9iDEwoGsCO9go3HmGCPlfkJS2NdX5x989e30DJFWLtfB9haJYYOJZAM8SBFV33uil4pdeCMjnLA5jQjnJRqoK0pXuHC7TNRjsYt7e9bO5rOhW9yInb3UTpeyawN78TVYQIoqKRHZqOECmS8r8Bh1zHU4EIhBAuFENPDvZKPRXm3BlxzfJx1SiB_wFxSwzTNXTfz4aXzidHwCoog37TxnwfOeV0QNXmEKIy5ap7Ik64wuyx-j1pQ90fVkxKwieyb3MqYL_RLH1H7g2Va6k1MxYSdvfq4FG0U6klViaOswIU830cS0nRCCUEosqs1eLxi_kSfXhYx2ovXccK08Nxbo0NCBMmG6iV6M1ycC8zm0fGFrcKLHgcxewOtZHFNqGyqe78ehkXbSsNQxCK9RUnl6FziznpgGdoNZ73PIM4zt3cNH3pl-BbO7mqD_gAjIxWyx-ckrkEQd3w7PsxtPQZ8KlItwFpTUz47lF-5Z_iwrt2C6W74dv_IvMkNWJp216nIZelLALcplcndFYptAISqVV7MJRKpR3ZMDd--lOj6yRGOa4iDtBklFSNwUcxZyp9q5X9kp_hRPbaAsuIjHynuAngDPc6ATRfm7HxHIS1vPwMcRbxxIqmRguKbUV1zhI4YJkxz17fyQuPPCkJtSoB_kJG7nCcjtzm0yJqfsXJ4UX3cnzpsouX6sqezUUDJlEsWYIBDY4m6VHwiKvU2GU_gR5QrlZVAXlSdcHTFbl2Qf3tfJxay855a_Z4N81lcwZ0JF_qAwYScTcc7dcKmxXW3j7N9
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BMrl5XPjVHZDGhjNbHbJMzQYJO7Lt9QOzdYM9E2LYw8dLXt5DGSYpZRnZbHnK1J6KxwWFHFbiI33KIeFUGPZjzjSFBzyaavjpcyYsovUBqdSiUOKAnbs00VT4NJysTl1y2TlBa3yiEPZ1k5BHgy9xHuexDEYDq4VFJ_3WYbP3Ye1R2CQU2qzVp7u5SlTN-h5yW5ekSKZWEWGaSOp83QFCY40ZoUebS7U31Wl0b9R50D5z4oyiBk
        - kind: bookmark
          row_index: 210
          has_previous: true
          token: BMrlaSNDFVkUDFojDaSjPR_Io3deE4sfsOlfADJ8l9354yjAIXoE5m8xrEEO9eYTHM5b-ZnEGmwsF2tmiIHvtwxaAHM0ONsXU6CiwzAhY0WsqUSPBdYfqVD4xW8oOjPurpJWKWYW5kGXQgtq4cpYlIAbcNYZycowKYmEJTsbf0U8wyT1MvgWBkXYLIIooDC48DdWtDbBtOdWL0bBDvXdts2Ly2RcsqvGfQvGtzk1LCrV35qmDV7IjZ1kVQ0D
        - kind: previous
          row_index: 206
          has_previous: true
          token: BMrlbLndxW50w1cwVFvuj56KymN0T7OIfAah1IXo62Aw53sd4WnGlyVaKC8mM5iP2asmvebJdH7PGUR-vT2dp4FNKKYLDgahLiw86WaN7Qsgm1pR1NXMoOZkPIDzvblcRww4wH2KR5zLOPDLxhp28GnqvJBIrsIUpgjbGzvZQcb_01MT3RJJBA_RRWn6I1X8Z8nUOGliJcfk81B_61Kbxp52DSHwI-GxSLBYkYOg
        - kind: next
          row_index: 439
          has_previous: true
          token: BMrl3z5j7fk81dpsv5jH8UUA8waeYVlsMtNpLyGcRiANKtF-Xloq06TuZtMhaFbm58OWYTar1Yld3M5iANLZHKfLhXvlGCdqFpQ0HxMfH6yHj_ZPF_u6-RtFeqSg777e_JznZXSu9ZuTVjT1DhBiQWvILP8_dwtr7TUS3CNvlzmTPpjHQJw5zZBbVdHODg7V3BjKZgw0hfboSBaJkurI_JEAd1UmceyEVWCYzh5phMDzMaVb2j3G0r5BzIp426IovvV_cZ_0K20V7ZVvrOV0Cw7iyLGh-VG9
        - kind: start_time bookmark
          row_index: 354
          has_previous: true
          token: BMrlC2-C55iP6ZkK1NkpptOPNL8sikgNgQKVcBlcKbbwb6hnYzQysutoBUMdDZ99Qton3xmkwi39--NzP7SIVqvNJpWGdogS-efEXhUooLzJTcyky1NwDI6AlFjslev-nbv3L_41amGYuKOrCgpULpsBlqXD9fPu8VWEIm6i999W1WoE4wWIvBc7VioHYan31bzfCTjtoH4TCzNCv8QSEa2xMtI5fw4
        - kind: start_time previous
          row_index: 350
          has_previous: true
          token: BMrlyT4yW7vrAImNpdDOhJ6rO2xaZj8TeF_UgR_c6ihRoeqEqZTdrlfjeoQyIS_jzExzIOIJoJFPH2r7i9cKHIvcZ57ICHabYRySSaK2q_4tcAfh4-WDBOUYvCnphiPwj67-xgv-5qjQUDTBfq6kVOiGOO64CEmI8S4S38dNK7NIOjTTFv1LFYoICOt4LvNDQd4mJQZ5mrDVNrUS9AkMx_wKks2BuxWJnCopEUXqzRU
    - query: custodian:carol
      order: oldest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: N9j7W3xXKmdcc7TcScwYqAF_0JwZlc814N_Z5a85ayJxtff32QblTFcHSdXlVAlZQrR5_gGUU2KvwiVHm6Y4BDYIsWlEDJUUezsqX6oupsnz3cUXJ4sXqfyJm0tzcjnCG7kJB_SoJtCkPPQufy17xzJk4YhI1zUVKbgumRIqxxRbMcPw1vISxH7HfmTR6APcgDAnnuHyIjsuaAPbhRp_9k5X9qypxZUcNwFSkltBiDa4GOyRj6lO--DdZMR3KpJR7MVVSqAIptFYndlccpALlLZenI16p2WJkNvM_Idv746W2CrtiwZ_-5lF47UzpTwFItKlZ8PQxtPsw7d3EQrkckx-WyIxAj_gqD7mbO-BplH3cNt34zIM3PZ7oNGdpgznzi6FnlRUK9xCNQSsXbhk8ee7yqqGFNZHOtewcxHgKLrcGF0fzmC8ycM1V66imGBMNCo0xb8NK0ccvX2oYxXhSf_kxieLs1sqEoCURC0ncS30U8wIOsialV6k0UFGq4vfSdxY1M6kVag2H7H1RLL_qY3MybieKwkxfV90pQj1x-uy4wk67Iapy5KImENX0QeVfOnwTx37ogCoHwidXz4afzXTTNwzxSwFB_Six1fJxzBlm3RXKPvZPDENuFBAIh4EHU1zBhr8S8CmOEZqRHqKIoYQTV78wNyapeUTb3In9yhWrOO59b7eYtjsNR7THCXu0poKRqnJQj5jLAjnCMde4pil3uV3BF8SAMJZYOJYhaB9tfWLJF0De389x9X5NdS2kJlfCPmG3HgoO9sCoGEwiDJ97Ri-EkqyTSU_eJxv973ioNXg3zA3i2L_pbhzF7ew7DYn3WC3FCcswDHpEFR5uWADU-X9fX-mBM4mRuD5I0-zTcnSxL1KGhbNdKGFmL3EGCwmBLgigN9Iu4Cu-8wrxh8BbU5tmX3EyBLrgsA7hGwaecxg--uZSAkZB4cho2nJT02HVJpKyC2M2GB2uv3ulePe_RzdQXB0ZgeJSw1OQmXJD6GoQlHo27oLCXFS_4-6b56NPuj3QDwoCeWACcnjOZaYFsLo0I
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BMrlf88LPdX3BT2ofq1WbioLLxVR-p0H4SBXU_eakDZh5hYZiZD-Oe6elFXuNypGsq3_yf42i95WWtVgAdp-O2gbWr4n8FmOJi4VYlZ8PJyuzWfIAa6RDxLSQ-LRpvL4c85y3gMpqImExvj4Pb1CdZWBx-1nDxcjmwADf1IY46a1q2FuDxYmgwsx7zOWULGchNrOKprKYgEkJ6Kppv3uNG9YOm45NtQx8fsBLzHiZHLYfA
        - kind: bookmark
          row_index: 210
          has_previous: true
          token: BMrlBeIokJlribZjYnd_o1Ks96Eo6AjManvkzo3pI2BXCICbPhs9cdwCVIgKvikmU6c7gRKe_9huIRETIouMCvqlny1K7Ux_JNdGXq1RHShj6Oq9oXr1t69fOZBzwjtBP4ikVpL-mx_H3wXNlFn6ZCSIdAn7P4eya3gEWzChdvAgU96Jl9blZLuDeLTObLvQqbBYszx_5LXS-N-o6RUjLYs7YFFWOp0s0GQF9UZ1UvrrYgmQq3k9jghxq8oNiiQeZTe314JWJzAit7EUAmF1PJ7qFzExIce-QAM
        - kind: previous
          row_index: 206
          has_previous: true
          token: BMrlqwCS5iBjkEuOgwCYo_w_7GMBidcIjSS5Mhre4CkdlNc9SAGMm1968DbBtFhXWHhNNbhHLlxHtUyPONET_JnPIW8N98XeGPkB5kxFYpsZpF3Yv8LdqohQ2-9ca5juDOMrno9xvKzZKA5nEDtghhg68C7FPXj7GKKJUZW2W9siYvCVg9BgUB9kBZLXVTEmSErtIBlhF0Oq7iG0FhkCqX-OjPIZCBGTxuJwK1MR
        - kind: next
          row_index: 439
          has_previous: true
          token: BMrlXHrElTqsWReIC-eR_Q3C4APos0OTChRAoMPkxRYpnF_ZYvOpd5KuRX4_-oUAnabhvmj1QACDSGMBGD8x2TDDM52KUYdp9kJjtiVGOL40HBVXAWtAX6FZQwD9KVa7d5_AlEQE9YSN62UdXQOTuSXcfUvTZ9GiaqIWAtl5-Wsdy8sqfg5j4YLkoUZkZe3BRTPY1K0vVxynGVT_QCr9n8m-C5famwR6wwf0Hr2Mhg
        - kind: start_time bookmark
          row_index: 173
          has_previous: true
          token: BMrleYBNVy0KFVEainZD1cIAcY3mMXUoWXigNL5CPZT00QIkR397NluBba70ZotZadnMepB8AllLVZtm0FxsovKQSJ3VzX1Nql8saIJINmydTOkhS8lwSf1JqCJYKAr514JOMs68UYL0PAXdcipyD1lOj238IXGZLAG1yG2iXxK5VW1rs7pUPK-xJOGPpdOubH9Ivbt_ht_Ag_H-2-6HHYHikw52c8w
        - kind: start_time previous
          row_index: 169
          has_previous: true
          token: BMrlDlJPG7ZvWy1qn7zUa1CGZE9FOxqeaAOkhKZzakCOGxM3hoQQC9hsJBrRixdOdavdzUt4WHR4guT_j2M3PFd9xkKBm7rpY8Vlm3yLoJcfmVx6ehpYRNXLhY7GxUbVFIoFTr-Sr5jCyaEE6N7Lh-5ubx9IM2OTKnwafA7FD1mx0W1h83nqkCJPE_DYHaaerEDP2Qwr7hQPZAjpKfyEEwRBoCH76h2JYMOkYBrF
    - query: otter
      order: interleave
      sources: [seekable-coarse]
      rows: 3w_GQ2Xo9Kl0zVxEgmTLFvgvshbXZbQutdJkThCzKpKWnYOaUqJDjd1ViB8o9quzqCUcl7WORycAdQPO4hIyWc77Izn_nIgECXgHvn_oJL1S_Ia2YFctexBAQ46YDkiivB1-205MrbIad9jiNM0rR0xxdBiXOSQkRs_iqD-Apl2a2h7-eHTY4zGI913cfvWfxrdzgH-eQdFbfw_gFNtcvAkCQrEVG28b7vFCzqh5QMbLvs-QxwnfeQtkLjwsK4c1B5J5bezhFrLLpgQjF94F4teda8HV
      tokens:
        - kind: next
          row_index: 4
          token: BMrlFMljlH9nWUYYbXa4mneaeFBgCR3-d_zcDXhYCrtbnU4u7udPuwuk4H-dJ2qWaglkRZax2dXikvMLFLfewvcesywgIXKb7mw0NugfqtPgTRjQe1nMhHizJzHm5IOYmJU7BD7-
        - kind: bookmark
          row_index: 56
          token: BMrlvOJGAabpBu4ZHyV0KbHupjUCK3OnvZdFtYl2h2nmHq-EUB81o-_rure4vmKynouWtgb2uRYg9P4alAC5rvX5BYx4ta9VSQxv__qb_Q0yXvBAcSEObKN7jqjoZrjfH9TugzP_4DSXKGEvUHL_oFGbbSATUJdhFmfQcCWPtUUcXtgg18kRUJxzhlCzHPVY1oRE3PX8LpGK-8FS7Y5GUkomorF-LbX5sg8FtmxLPw2qcFTgDS2iqVvpU6aHF_FjgbzeDJVrxUZykXG9VbUmRNGx94vJCkH_qdjMzIwBs9F8-GbR3-gkzCXDUPMrlz1_L2Br5kLzPIxJwg
        - kind: next
          row_index: 118
          token: BMrlDuidNw3A0QqAAwc2lvTyxZS6H3NTYB_ahrzSTW2NBClMdiWO072c80VuDxLHK_cYijywT9jCTr0uVx_S_b4aSDwTd7GYy4DUgK8tmBGQGxPt6JdjZlCWTZAHIEjrJT_CZOoEAQ8Kp-ZEy1D9diI1F-mBPHvPH3YO3JknqunM
    - query: otter
      order: interleave
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: 3weKNO_GQ2Xo9Kl0KfXwa-CzYhHR5wkdFSixy3WPGo3gj7OczVxEgmTLFvgvshbXZb_ffmMPu5mswL2RnJobLe3rAA776fQutdJkThCzKpKWnYOaUqV6tRwaffccvWUAag4NAcwY-hVJJDjd1Vs0w44iI9DaQbfSno8VH_nPj-jRMWblBJ2t4khi335lQreGfXiB8o9quzqCUcl7WORycAdQCY3WgwKAjTsUDJ7EzzhlwifO-nvcp735brTPPO4hIyWc77E9GAfO6gwCBEBEEVhuEJYoV4spIzn_nIgECXgHvn_oJL1S_Ia2YF3HhJwiNj0D381Bhi5eJcauh7_73fyEmu5-ctexBAQ46YDkiivB1-205MrbIad9jiNM0r8TYJz96BXWuMAeb83VhZh7R0xxdBiXOSQkRs_iqD-ADljMY-fU-WqaqrE9veIp3ytAKiTJ0-hJD_x-9beH5sYPpl2a2h7-eHTY4zGI913cfvvZBKRXKMIn7mm3J7gvbm4JwzcFWstsPpJZ4ZOJWfxrdzgH-eQdFbfw_gEaVTC1viVhsaiRiB4WaN8WxcB-fDGhbjr8eVFNtcvAkCQrEVG28b7vFCzqh5jiKwX2iJY_3d6o9mDbxLbRmJ3DH9QMbLvs-QxwnfeQtkLjwsK4c1mUcsOIRCSK_cwWlLDiMcAQkNOF_XpUAfmNZHgev5sdYSUrB5J5bezhFrLLpgQjF94F4teda8HVc-HYZAk0GBJ9nDErW5_z
      tokens:
        - kind: next
          row_index: 4
          token: BMrlgbNdc4RDnkZXGtidNKBBMtLfWNwTozfB1qcGVm07-1RxIM0zoiMkKuuMnSS8TftBntJm0JYFwuMLYJKKueDANbMcFLzipDNk98XAEJDdctBDp0IU2A01134FElveuWVEYdfzjfUYSjBsZAPOHUI13yvV-luEuk0a9ga9Malk98zO1by2UR99dCNEazL9t-tgo9e2w3RajKGpWASoM0xN0tGiGI7AxotmySiE2AfH1CtxBnjqMH4VSmQ0liA
        - kind: bookmark
          row_index: 150
          token: BMrlUJiCyEHncMBDuK0ZVDHjsaWgVBV2DAGsIHiu76p7OQlyQ1REBG33y_uTugLtpoAPAC_8E7KyOK1P5vnCCkqWLtmag_dfmy914BZ9DuqphhjgVmYK9dgdCiQ66ni11vfOGItNdL_9HUXbV12g2sgMxzu8Mrqv85_58s7JfG692T2iPWnAA-2-AlKoZAeDTkONOJDqHTpW-oNuUBmwnYtDTZEl37KTkBf9IycSCAy_ZvHXCyh3g8TH7MK9Mogxq0ra9jDQwvY_wgWruvLHdZP8Gsc8GModKUNj0RSIGqSB9GCDXMg6e32pmZPm8ORsMnmc13HIq_iofc3tHOtE-aSNh2tHgZRcjbO_1xZRa62DsB2-qh0
        - kind: next
          row_index: 313
          token: BMrlAlijW3N1VGQ_f01Hxid_9Kn7sRht8VvGRZ_BphmHveiqIV05NB6_LX3O2iDnnu4xOqWxMGL1Wl5aov2bPtaF33IyxoGRobnE0l4BvDCtGfwcCucwJKbYGw77UPlS2qpgKfLNLsUskpy8wREDLFe23wHUrF51MmoPkFU99DIuGDBrbG2UeJuhsde6f27U9OJ-anMRUDGEsU2wJPufPSG3kb75zQJj7wuV6eGYufDqqRTjLhN3om9ZG6XQQghHRUIzb8dVzS46fNReKLmEOG99vCI9cdXc6rl_svljRQ
    - query: otter
      order: newest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: _zW5ErnDeKKfXwa-CzYhHR5wkdFSixJ9GBk0y3WPGoZA_ffmHYc-MPUru5mswL2RYSsdnJV6v5getRwaZHffccmNvWUAH93Ds0mJw4bR4ixLI9DaQbfSnoDb8V9meVr8bjCY3WGhgwfDKAjTsUDJ7EzzB-E9GAxc8WaNfO6gwCBEBE3HhJwiOJNj4Z0D381BhiJZ5ePptsWs8TYPYJ5seH9bz9x-DljMD_Y-fU-WqaqrE9hJveIp3ytA0-Kih7TJvZBKRXKMIn7mm3hZJ7gvbm4Jwz3Vb8AeuMcFXW6B5-EamuVTC1viVhsayEiR3f_7h7iB4WaujiKwX2JciJY_3d6ospmUV4csYoOIRCSK_cEJhuwWlLDiHVa8ed4t4FF9QjpgLLFrzhbeJ5B5c1K4wsLjtkeQnfxw-QEVvsbLQMh5MczqAQFC7v8bG2EVQrkCvAtcFN_gfwFbQd-egHdzxrWffv3c91GI4zTYeH7-2h2apl-AqD_iRsQkOSiXdBxxR00rNMjid9Iarb5M201-vBiiDk6YQ4BAexctYFa2_IkN1SJL_oOFvn_XgHCXgEnIn_pUIz77WcIy4hPOdQcARyWOl7UcqCuz9q8oiBAf1VjdJDUqOanYKWKpCzThJktdQuZbbXshgvFvTLgmxEzVl09KXoQ2_G3wTPbr35p7vc-nfOwihlfXeGQr5l33hi4k2tBJblMWjRj-nPH_VJ-hwYAc4Nag6f77AA3rLeobOcj73gNO
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BMrlfRnhQJLJg9dDgEh7JJOI-yCSVKsDoPiz40iA_fYwuZOjSXfJ3gm2KAnd1K1TJnNyXknMqacHeZhN6v_z6aW-R-9taHFJlIM80-dZsey8TZLM1hN_1iUke5N0gklZjsFK1wrs3GvZfzOAqboX-TB4bQ1pCisRd-16hNUwX-a15-_On0SAuu7I7uX-YcmoIA6t9KiU4UiPPigZa4RHEGJeS8Q6zcHpc4DG9WIHcEW4Jz9Zy1U_Dk_iH25NOsdS6pMNMaxBs9EfkZvoOCHm
        - kind: bookmark
          row_index: 150
          has_previous: true
          token: BMrlLN1DEH7FG41770Q6RTq-crYJnMzeH6awJxD5TOxxcpg1FVwEf2tuUiR1t9YAMAbWwpfeGJNLdaKhMA2OagCwCdSJaYoZK9EPg327rJsUED3HPy_cNpLpzVtvmcFBS0iWB0OQ63Fv_XKx3m1Wf6jeCbbxUt_cWJwCLmJiRVe2-Rm4lDCSB8qhczXC_ftuCUB4aky3x8887vfu4tghBmOKHpST4tHGAwmL5gBMSxbETSYCPn-VWUrKR-aXvscvJ1aMvgQY4SIsdYBApn039_RJi6UvrOS1MeJGd3xg_LEhgPUkCrWaj0HV3IPYnO71CPYshakGtJ9bGPfE3nXxZel0XA5YjYbiwooaJCtI5ay9F554qJNPhKvkhesXqNo9pwfyLdzJ59y5-1wWhoSjyhtEIugZbRnpDu6eMDGpVrNbLg
        - kind: previous
          row_index: 146
          has_previous: true
          token: BMrl0_nydqBWQwuVluC5XqVY5UmmPUJz7fV5UDrR2NlfXvLaWdl2CtLWn4QQkrfMnBJ5xB-BgkMWIUPl_eH9uwYpZF3a6ZZtHwqCVTTAjyX_QtP-jlTMjP3y6LQUU143_vCZc_cWJQi2KWGbgT-0M6FHnN-19vd9YvdFKvhr6Ro-niVgOnuJ1yQn2isaNecXr9_Q4lrSujoD5le1pmYU1Wj4GjYhsW_RFIZW4aTDZWSZ86w_Bk23jIujjsNL
        - kind: next
          row_index: 313
          has_previous: true
          token: BMrlPfD4S6knwsYJn6UY_XXIvYqZ2a0RTvK48MmeHHcLsslcJ03TzRGaOcEKzMw2OneUcqmkEKJhnTl11T8bR0p42oVmExaKVmDYg5vycxPqv7FvP_KyKNytU7F9LNLFZDc6KWmEGrCY-Iq_cfn7cHO6WCzdOLvZ1RnisiOgwUFss5xdINL89c67fptYMDVHu404uH1_F41ujFP0Q6PCp1cmt4kwO4mLJHVWPmm_wPyTxlmtO5G8XNtzfH0n_jW5ytHlNfA_micpAmQHxvvmYL5J6BDd_Za31608dKcCDxnJUT6jKpQF1n9hsQ
        - kind: start_time bookmark
          row_index: 253
          has_previous: true
          token: BMrl6PA15ysEnZaV8mcZazLciUbcaPgodL0hy0D-MTXX7I8iLCtFx25P5BsbMdxK08r3QOnuFRHweDcxrd0SaEVhJcXmC_K6pMUTdR58aybV0Mo6p4soFry-tHU5tEEzc31ULpSti74sADptxBxc_fgQjVdWeLOuJEtdSczlrdhreRlbD3Q5N4vXutKhpkQRBgpXYl3RnTcRHvRJd9byBOqUduY8HsHwKxSluxv9vUdevdoDuyStB891UOyPb1yKoUA4eL9kx61uk8FeeDyKynFRc3XvKcYWLzb2FVOH6oYOKIqh-UJSGOIPGmGAagY789q6twaL3Eq2EAlaw2fJPvjQGMHAjGZuZ6l9je76zFPRYOcp_boSWcGFgtfNTxVZ_LDz1f3wL5cQRooJWNlXFi9jGwUS9mFJcHpHQp1jqg9TE5Ty1zGe45GX9wvc2E2ZCfYEM01xKGkJHuPhKA
        - kind: start_time previous
          row_index: 249
          has_previous: true
          token: BMrlW32iWgRnEE3RVz-uerCXJci6bU1WeJqkaxZE6UesgzWnqeJU6ws0jSpY7dyPgqO-HSkPdybtZjPRyUzUamQpjb-bP-kvmk879VOKT4mGjk9kebsRDcEW8LEpihUSJzOb61nWVDHodfSAfSQOYN6l2K8EhXdOvnjeIFLYDKKUYef31zBnPf6hDDMihbpiRkEdqYRhXKuiYzAeUF47r5jNpfJAK0Jo5PvaYsfjzWX6Y_tJx9x9SH3rb-pcuP4
    - query: otter
      order: oldest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: NO3gj7OcobLe3rAA776fag4NAcwY-hVJH_nPj-jRMWblBJ2t4khi335lQreGfXhlwifO-nvcp735brTP3w_GQ2Xo9Kl0zVxEgmTLFvgvshbXZbQutdJkThCzKpKWnYOaUqJDjd1VAfiB8o9quzqCUcl7WORycAdQPO4hIyWc77IzpUn_nIgECXgH_XvnOF_oJL1SkN_Ia2YFctexBAQ46YDkiivB1-205MrbIad9jiNM0rR0xxdBiXOSQkRs_iqD-Apl2a2h7-eHTY4zGI913cfvWfxrdzgH-eQdFbfw_gFNtcvAkCQrEVG28b7vFCAQzqMch5QMbLvsEV-QxwnfeQtkLjwsK4c1B5J5bezhFrLLpgQjF94F4teda8HVDilLwWhuEJ_cSKRCOIYocsV4mUsp6o3dY_iJJcX2Kwjiau4WiBh7_73fiRyEsaVhviC1VTmuEa5-6BXWcFuMAeb83Vwz4JbmgvJ7hZm37mInKMRXBKvZTJh7Ki0-tA3yIpvehJE9qrqa-WfUY-D_jMDlx-z99beH5sYJYP8TWstsPp5eJZhi1B380D4ZNjOJwihJ3HBEBEwC6gfOaN8WxcGAE9B-zz7EDJsUjTKAfDgwGh3WCYbjr8eV9m8VDbnofSQbDaI9xL4ibRw4mJs03DH9UAvWmNccffZHwatRgev5V6nJsdYS2RwLmsu5UrMPc-HYfm_fZAGoWPy3k0GBJ9ixFSkd5wHRYhCza-XwKfeKnDErW5_z
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BMrlXRPBZKHBfWIPkO4yUla3j7yz4NgbvMdTFvbtLIwsjSp_rwP50Pp8bCQtY96PNHjDy0jL8GnTJoK32feoh90ln1w5nLCg0uk-6wY8su7aP1bpnFAxUCrrFxKsyma38eDH0AcOvG5krgOJ_2eZHAI0n8yGN9SGrYwJ1x2T1F5S9D2Gvy5I_l_WdWpiMahLQngbwqLKKmMQ_uJPIFdFwNjTZvv31DO-cVXrjHdzxCKsHWv6LlVHSzf_mM2tzUf72oYTNsSrvoYfEZmxWq-5mkDpx7Z1ze0
        - kind: bookmark
          row_index: 150
          has_previous: true
          token: BMrlDC9qy6PuPooGa9J1Mw7YQV2qUKqiZYIPTnvlnB-O8e54za9xWmBUxzD45nKm5vef_UPd5o-1V3jqdOLGSzwXNTZIWnIdXEiDcFlcFx30sLRqeGJSLhKpDY8COtE4R-GkA1cGaFScepzTFg-fHuuzYskrszEqUjI9YWcerWtWxWq5XqSQjadFbXSS-IZ4pGrBipGo0p_k364PT2YYI7b8SZvAUkjtbFjEULDOk_qMilLJRMcz3S3DRZ8VGan8lLXqGi3vEzadny0_zm_ROcmbqbaRpgkkDrWvr0LaLoTB1x6i0b293AlHIHLb1JJgNG0w7GcezTUQMLNM430QnQSA6dqDU8SSHitejV9ZN6T_z9X4nbMlnAPGTlXJWuJqXWxNyDy8JcHe-05aL45vSyiaG59lxsbzbTohM6FfrJiL_Moumk7gRn-7AlXYede2
        - kind: previous
          row_index: 146
          has_previous: true
          token: BMrlA5OmoXQjmdu714xJLc-mxSsQDy7_rjLKKtKw7YKYVK2czwWZFWLzLCd5dXMUOq21ee0Y0mqFo2cpHhpBkgMwaOK3oxW59K0Ygf2Muq-iUxkdSx5w_qE7xgtSZuUawAFrC2dFJvJG1XzTc91sCzGZ1DJiTTSGS1m3R5AsQ-nFyzW1-SGiqBc6hHByezacYlePKTn63V5oxB03DkYPJGDJZLj0w7hpjpsx2wycd9awEiO0vuYoyX7yGWzV
        - kind: next
          row_index: 313
          has_previous: true
          token: BMrl79Bnaf1o4h-1Ciyc6kdaWzJKNxFByBqDthsXIeF7QJPR9vgtgcBzgtebFVkRS0ltW7DKVfZczqWihztpL8F7fLqmbJhmdQol-sN2knnkdzqr0D2HkztVSrcIX2S0bIeqnirjQ6e3u_tB31DQGUUzQwrRMJoAIPNiUKK1iIJBPqBokcqus7u-OwpeJTVQB9y8-iMwyqges6G-9sq-FYa5fluPp0Gz-oMLmq8Bqm4axfFlDH3NPbl2B6-AwGEe
        - kind: start_time bookmark
          row_index: 123
          has_previous: true
          token: BMrlv6KgIUxkmriBnOSX1_xEcSrxAegE_0xMFAvHxAFmKy6RIElhBl8uGvoN6ratt_gYUxYKYoxDf2exgyESbdpfbDlzWHlH3Guo8Od3tivhjBb9xFSLFN4rJTE1eLPD-TIk3I0C3y8q3YXEtuaf_BBeSoq-sIB629iHbTsj_ymZ5rKGfNBR85XLzzOTV8f2MaxqOBxtO3Y01lAYLL2lohMUyGG_haSw04WTdGg9hS1dGDQmI_DH7rhvINHsC1qWMnm0LSXco1sdvbZIQDE1DpGvhGtDzoz2R00sEgaYbcbm3hwuTt5oebaIOv_YCpQoKA9eD1cXQ9xPeBzp9CR2e01-LEpankiDHNtEWELeiAOl1AtPX8dv1jyfRnyoJrLL8zOxQxdrv9ctDA
        - kind: start_time previous
          row_index: 119
          has_previous: true
          token: BMrlXJ6G1HpQSqganORjQX7vGzn0eE6WlFA1jKTEfhS56NlpY6nVDihmN73ZfBC0bQKya01GQgaOuq6An1s1y4XbCsPRmuewlK3J2TtUfrIwhi_xdO_csrZ6guzyNG23EaPzEOy-y3jyplbd_9EbHbu0htMgUuHm0pNTT-TjmtPXd_BQ-LH5aKblV8iTAPXE6fwsISVTLbxJ80Mk92MivEsTMoqdRfsi6yyQyWSnWjHw8ECxaWmpSh94UoDYJGO1U97T
    - query: zebra
      order: newest
      sources: [seekable-descending]
      rows: W2wCClWx3_-kwFVSbm_vRL8V
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BMrlTBuTr4G1Z7LtyVeqZSMJvwRdIcuvey37YNygdPdokQV3KCY0jA_lppc6Q24geN65q91pgCo88g5LzeV0qX0l1ZqEqZTGoxT40Uv1mYnQvZUeDwSPlMRfAsrPgQCBJSmXn-FDR_axq25WraCY_yX5dLoThMtGnA
        - kind: bookmark
          row_index: 4
          has_previous: true
          token: BMrlsOIcSDGfrwX2NHS3fkkfmGAx7V3IL7v6CCCFUXsg4eXJyHBCq3Yn1hvWe4e8ww9P6Ql_SCRVmkdiKMt_XTulCIwQC_Zd0SnR0FMYUkutogs5fuYl3V2BHuJ0AnkB4MJSf8StrH9esix0KXsCSzGV5qZAW8tLjTm-jUPpmLIAWXE1plwUE3GI7IYNDl9MxiyH-vr61twrtf1WWsA9ApZSVor24K05ZvS3ceOYIcJ8k4QOxivlJu9iqXTEfvxufUaK2SJvTNayyaE2dFoSoQYzbI4
        - kind: previous
          row_index: 0
          token: BMrl2Cjgh-T6pUaMVH4n8Vbj-QCRIlf3dMbsOas9x2GLbVb6dz9OJjAwn9TnFkPbAAf9DNVZ7Wn3Ftpo95Ac8tL9oVq0vBcKbt_O0e-TfeGgFhLTjVLAI-8PMpEAXIFrNIIRQoragvbETY3quEdCoGPwDAcG
        - kind: next
          row_index: 10
          has_previous: true
          token: BMrlIvEhwDxWwBHV5RnRzdAFbBZuHG1Om0M9Sqdbo7iIND4GtIwQEEqDvQbI2ySyLqf9Gf_fGJJGSNSs2nOPnRFqBXds3AoAM-_oPwT-DzaBmGXoytccjqPhcZ1tuR-ZiuAmNDEtSRBWCzUnmMEDylj5N6XHW7FSsA
        - kind: start_time bookmark
          row_index: 12
          has_previous: true
          token: BMrl1wFLkzd5-2faJiIlko1pafEofpZyIakCIphZhkZhxMATnW1gKJv6vvRE2EmOD3YhUJMxyNzajxa66qjdPTITQg4xhV__CKQWcouRjZpmRf_EHU2zyhd2b1FQI8TcGPMULcYAt6jlc4Y8hX15nfouatPoC4GbqPGes4ABelfKxozBhAiXKtDwRgzlwzGqh9M2T9FkaF5PGdBIq25NzR6bG-pT5GhFYzJSavx7r2Jqcw
        - kind: start_time previous
          row_index: 8
          has_previous: true
          token: BMrlh9IzRLWm5U4bGa1iqbIisItCBHcM0mQfWr_w441gekH4HFud_XQalLP2C_BPOHNXhP_mDdaUiR5b-z1ycduyTzVrxYH85qMqzQvaPd_c8CuHToqKNVfjipduZs0cmGa4UEl8ZbM1R-FfSzSDdSSDM9CUAMw
    - query: zebra
      order: interleave
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: ThpU2bvyW2wCClWx3_-kwF0NVSbm_vBMRLQY8V
      tokens:
        - kind: next
          row_index: 4
          token: BMrlY-ed2r6wQ0ecgEh7ie9qjAY4H5gHM-VgIUQ831Gni5jILppH5rBMWawqKXCikitdK5OAbURCvevPuHoDco9duNPYCuix5VIYJ7jLsX5QEBN5oMvh19wXQXg_0sK1ELTnVfRNB0rvJ741mdt0Gt0cwd8xobDtjipNw-5iCUa-2cBPRDtkCdLMR9EmXvkwHFjhfb8d996kNvw7bb8JqxkR-ROUWjibrw0CNLRG8yZFVQslx7VoDljnTHjq3alDHDIPj6iMcP7yFNk6NdBEq62H94onsoY25wpC52-63AGbygA53iK5h3wl4-q0AmJk
        - kind: bookmark
          row_index: 7
          token: BMrlgGZ6e0tre7y7PQztHz_4EuMuahwj0RHCW7TuYQU1izQlrYQYy_K65-zaSxjNFCjcDkLUwuhu8MaR0n3NCKhk4mPBW_-7SXvP0mU2idl8DnEttWSNneHWqgt_Css-eJ15WzwNplGyIvxJVg_u-Dm1kTgcx4nMEnGB6468IDTfs__cMEkc6lQmdC143N_Y1gKVc14A23PY4D2fSdfYHPPXTGEOqJASufC_Pnh1xwJ4PcVY9p30mBpCYGDMcbiS_SnxfHP_O568M0HCccWd4qYkta8uHxLcW_ZaYBMWezMiwaAKUqlraDOKa9WohA3xrEJjvP6UE6KjtMg0oqUYv9UVml8mMozelTc-M-pwC7GcsRYig5iQY7yuL33ox3JuX8Vke0Izfxk4Toxg5beSAMZBVgG9KgCzLBv0ASQBPQUGOSj7DZITOnKlYhnP_SD7jiaNRAjYZqFT
        - kind: next
          row_index: 15
          token: BMrlfwLsxy8Yem-q-I70_l8JPWnT8tqObI4kOVQ_-3xlY117ijJkxaJUrVIbC2BgXS7-i_HhPObnyQ97e8psS6Mq2m2IXhFb3QDJQe7S2C3h9xtVl7bSFIX7_MMXjK75ZCHYOm9edHyx7z4Qs_05uwHo4KEWdqSPkrvql8KQlhRBn1_5tO052hWZmbGuxLyZw3Bj9vhf8DsgtSAEHBCyps0UvwqN6dfLO1SeNZ8jLlj-7626VMV6XpgzXL8foRX9Cxjqv9Hbo19Xi3q20xfcRyO5rfs2jM2DR7LFW5Ur6Q
    - query: zebra
      order: newest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: W2wCClWx3_-kwFVSbm_vRL8VQYBM0NvypUTh2b
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BMrlDs3MgAvVLZ6NBeelYO-gTMaRSV1vN6vuu82xJPM8olpYvctc6odODIAdW-JdO3yPRn8D71Z6qzdooLTfqaouOfG0xqEJT-3QC_xZNrX0_3uea_pysZIBljQuETydZKBZgypZ67ClgftsZRJUC83A8rtJ0zjwODEEsUH_2tIvjw-Y1N9NJ7VPzp1aaaQcBrmKoOU2zBg_oSouX2_Xh4XEtmE8oFoLb041l9MpNEtNjaVH7m478LV5OMuycl6Sc34Vrba0CgpN9xL7cYEDi8A
        - kind: bookmark
          row_index: 7
          has_previous: true
          token: BMrlsalCMjcHB_WRL8rN9L0KX4ANGuG_KIsa1x-QgIfFwKrCUVBrT_RLyDm_G6NnY6AifFsNLo5r50dUJ_gnS8ciCoPi1Acmki1DQi-nDwSoliEe3snMFZTZ8is4sRdV7ETQxuo-ILUhaCc1QOplzpFCCUsI0rxeR0f4O6mlkXCenmEydFSS_aoCCt-nKVY0ruC7NoCEoVOnJZwlC5OAAT2a8DP05mscQzwvhPoijk_51Uf_P5AwFfVTn0OFOfGMIw0j1Clw2ooySar0euQfjx4-cS9wo90T4yFFIZWTg0kZOlOSnjcgxl3w_8mlC2yl5hTgrH066Isp9mXgp4iWFa8XWW3uMJnH58i9x-fk8okxMGEQTDFP-j--QqfEvZxodK3hgm-TEMy9O_YSUQsHvXzS465bFyPqM6oBz5NLId8HKwfbajzHtWM
        - kind: previous
          row_index: 3
          has_previous: true
          token: BMrlFmxDKy4dccWA_cpiAZC1thJzeaaELRZAoFR2_9co3gGMTnuwHeDqTi2YXcMyV2uYeNADl0FyY3v7jQEj170iWmHasTxz1rcIoHlX37khXOhaHd-_InoBbBWIExY_VJU2UQLAIQ_YopsqKXEaSHegRg69JvlmJeOULFh1EQrefg4s2FRLGDzsr5u3sfOh4ouNPJCUkfn-uy7N1EELiBzxXxvbvDk6OhzwP2NSASuhsb9vtAbQac1g3A
        - kind: next
          row_index: 15
          has_previous: true
          token: BMrlBcajKhLOvqISs52L73qw3EGehnKd5xHBgQk3T4RC-cNaqTitL6VVZ_Y-oF-Fg3TH9kZh3a4mofK1a0xtkMXwU6Pp3-v3J_EPS3AA8ULldmKg_0bhcHNM8yU7INW-wINqyR5DWZMuCshOOo8KG_PUlg0x76b_cvAcgZVk-Bw1g71vwijk1Edkc8pKgqvjhQeR-FvQQ8EkS_9Emv14chZa-0xSMEkwXQ2QaTxGRJQOGsjKp8BNspw3c_JvMcuBKghYiXooJjqNgsc4FEAL1224u-5sZ9LiGw8c42hOebCG0HymK0Xk_A
        - kind: start_time bookmark
          row_index: 15
          has_previous: true
          token: BMrlTCff196BXnlcLXyBtmQnt1-FT5IAfiNLpZVvfy4Kq4bq7KPUCNJ44F5oRh8el5gQisBp_2a6BtzNpi8utT-MRWSr4Jm9Q_iodK8AKI1hVjPXo68ec09aHbm1uZi26FcflxNoum5U1fvvKPB-Vo037GgYuOktY3hnQ4oSPZR-xzzEb32rV23U95ccg0LrLHDmciKluU6zhUM0MF4uaTCnbYsK8Wg-jfXcb_FZ8VN_5034HO_1dd3lMNMiN37x6JcF6qSxbUfgwEO5CP41w5_lpgt3wp8ZcTO_cXqnI7LVxU-FrV7IbUdr7w6kgg6R8vl-1XMEIo2UZeE4f0O5dgHIsPJFnvtckQZ4fWqJqiSCL0xvUMKNIO2PwyGmDFyXx-lXL-3FETn3j7gFb3Vjl_ZElvVs-v-tyOW1gEFYDVZ2umX3xmeRqUxYu77pCHD4z79fBdhydkrRyz6AKiB9PlkRR75QdY20qjhc0n2DbOC0AfDGTGttiRLer1Mpifak06tzXzXKZBRVFlN7QkdOVt9cK10FS0PowYGMZ4U6u10VnGJMgvv6XjDjeOBOVLFwAVejM58
        - kind: start_time previous
          row_index: 11
          has_previous: true
          token: BMrl7BKaxvBOyq-pY5UfMCMI55l8v7NzuiHuErIiSKFpndAjW6WDAysRDFJd6c2aT0WxVrSQP1FppE-gh0dgk7VfK6CW_gFXK5v1xGpmlztDS6xVXmAArUM5aeWTasiTRoyXzTZFixl_LxcgD75U52441qAayCe8BC9NZQKRF2GWbFFvae9eBI-kxgnnhtUfSV2lSw9VSrStPkktP6zA5dKA2957nQ7mfRbVcMgDFJF4i9YKVZeWpWpIAVB_uRY
    - query: zebra
      order: oldest
      sources: [seekable-untimed, seekable-coarse, seekable-descending]
      rows: 2bThpUvy0NBMQY8VRL_vbmVSwF-k3_WxClwCW2
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BMrl3KqTc9eNA-Fo6Xf-Omp6Dme0PR24qbAwROmBMtoUxB5o1mxvCWh16s0Hr3jmOZXJg5gGx5G9H_w59dd6Xwt99XBfXjeRt9dJEAZ10CO3dkB5okihyWKrBuQxXfl1pa19oXgyd1tAeNnZQeZpfMW6qZmPzm3ChsAhWzvECvd_Ccyb_44tlIvbz5youVhF41_sMz7pGJiWEzmDrpFr8kFDNhwS0vKVqMGseVYc-PGIYyV3uDrZxxld6SOvX80WI_GegJrcxy-QzuDWh1hUAfHf7kpZi9k-HDT9atDlC2dTjDoGZbHh72y6ng
        - kind: bookmark
          row_index: 7
          has_previous: true
          token: BMrlZv8O1A9n7Phqe31MHkvgjPSoabTljvq2oep3pTrh4c5YQloOru8VQ-HUdNkgA1c6f9wXGFScyVH84iKC7qLtCBasRGtyL9JPuU6KU1pcT2PaWnBB0R-s3-vnMbTSpookHYJyMNCLT4SUFfmlXVEOHkv7x3Bw7UTkyxZkf1a-Zcyzsf6fogM_5LShRh7QfVAeH_3QY5Vm52KKn3nZdBhfJGTDXsnpduqckgxwz0qHjRKjHgX_s67XQwrdWfjEEOue7OMKVF_WLqi3xpE4TBURe9D13qX9UmvB5GJwJkhAQy35fSAcvz5xIfW2-OFDGZIbyF8Z3eU5F5qY0EUv9Y6RvVbgL4-fEbULSE9zrsJjf7wqqBoshMRyetSQLKxR6txBOP8IqklgGBHg2g9b-enqDW0gXoNJc-j9BQBi2sO1D6xDRUXk5UtCLASAI8FOSfH_OHcChXt_oPxjixqpecuNhIHpJp1Jib5m
        - kind: previous
          row_index: 3
          has_previous: true
          token: BMrlenMWN9nmeTbxybltYHxRDbThu_Q5YTA84dENkotImZiNp1EVCrnS0UInfBWajaX9LgKpiKM_l8wg4jBtgCrqFCBY0grJntoTb9mgRR9rcf7Kslzz4xwyjbzt5lvj_qgsEjVqzkhy_YTvZsBIo6v3deoPGoDNx9d7aG5mefE4RwB30Ng7MTASh960xIo-pkEW_wgsopawGylLFUGfLkB0YelEkxnZwpXpSiNZh6uausDQjUaMfUNrNW7zQlRP
        - kind: next
          row_index: 15
          has_previous: true
          token: BMrlkTaPwg7VJdyfQ3ZgaTmMENm4UbLz4t7JybxTkLkdlmiGJ0moxMMQUd16s5Oe_OHY3jQe0dEjmPVSy_ODz0vuSbAQBVeMuPqiMQ4WTyKGXCY4RS25LVUf_CiMhtpsbP0_xHML8sHHyXFBHBQfCLfUl2oNNUnupG_U8YsilwX-gAHTAD0xeIjJILtyWBPJNK51xjJhAStxkG3pfjLC-Q9r7QUoVPWcVubwo9gA_kVODwJe5x7j_2bHpXwaZBw
        - kind: start_time bookmark
          row_index: 4
          has_previous: true
          token: BMrlv7C78luMCnEpYROUNMzNpL26ecUnNpYokWVa_m_2TttX8UrRUmLAs6NdeVwxX0mNKvyLa-b_edRQb2FS7VFiYcJtKsJHr67z0ELzsvYOP6yBMF7GcSLSpJki6UAru-6msP2EOZHwM1CXLTZ4_761J73ByQafPK2ltUA_ux9aHRxbbACpwPzYT3tYr0Y79rEa0wARjkDG_dwTNi-56_IhHXDG1jKDe1_ecPbyznsgdB5kYoxVIzKE2P6ek3YgAl97oNeGo-3Jb-wUO-4ZvbbyZFycx45OA4wefaBjGH_xldFhaAQYISVdCtdx_k_CLX1k8vSvjGSM7VBeXRhn7yi6JBM-05PO9Csvg97ogsb-CY4EMJZGz40Me1moOqaQl4tXH_gBTeo01IO2i8XzWb_m1dGB18v-JwzQS2_K7BlRQopB8pbE8FmmUtMMP0c1kCOp5GG1vKFTpuQ-TDrd_xkAXwseoTn4m1Gg22Oe8jlW0YV1ltSDHG17eYEWn14tQxn6nobdj7-9osbECTkUo6XH8CtlU59xCqGZvsOKHS6VUrAfGhvC
        - kind: start_time previous
          row_index: 0
          has_previous: true
          token: BMrlFQItiwmIvwujyN4-4L0AcpSyWzYqc4raZhMhxD0yCJx-vbU9JHHT7BNQ2dJhePrf9MwoqE4cpPIS3Y4-YHZc71PxtG60SXpEc0YIoMWgbOnTivn5a52h5kOCC9Iw8a_dNlDwhwwl4xpkzYp242itO_bhbs7R9itEt1Qcj00VOzsq9dsw0DZ4vB__Blfr0DCmIzSqf1n3SNr4qWDWnv1MXxhjOz0WYSsFiio5ZUl0VRuKDSEvxEzZ6QcYRmAAUtE
    - query: custodian:carol
      order: interleave
      sources: [seekable-keyset]
      rows: qI24QfcWI9-AqwU363EcXO7OItMRy6-eqCKRTYdnaHqW2a_WbqsiGUZBaeZSEK9CFeioZ_VMIUGhSuy_Gc4t8DgIOIli_qeC9VirTKD9Wk4Ok6Jz4Bj0xWgqRV2GQ-vD58c29pPFfCTXeBEzLGglUyEXUghIlUT1t-GHAQdhXWjY4yZxD8lLUqBLe83ZOMCJJXab5-YlDmdeKhFDLXxWwNerfjL5JZDV-43M1BMQ2nRO2oCIZHxOtGTsYEYUfxsXNaqHap3X7s8J3KIP7hOz_26Pg0GfiHLN1AB_-QCfdOGZ6PdeOzmT3aec
      tokens:
        - kind: next
          row_index: 4
          token: BMrlx3mMWG0WKQdGGG0Qqc-YCrkq_shmnNRJoYs2AphJkx8zDEU6rEejc3Lc_meta0elgcgQK2ThkWP-16zd9sA457gbvpbSdf5xFVtnM-ZJZ9zklCVcafVM0nW-XlYm8UhqpQ
        - kind: bookmark
          row_index: 62
          token: BMrl6L118anFAKiboOXR1INlo-BRwGlbz62dGf-6ddP42QBfdauGOY0QOdV8nATYETQD6QT-O4HWwhvThhzrdfBX_9BI8ZBakOA3sjyj8CVzJqXWMNuE1bIQ6jCdio2rFRGI8eI
        - kind: next
          row_index: 130
          token: BMrl6UALrd6NBDQ6XoxusEs8B4gSyzIYR4mDlPfIJ3byuKKvl9frv4gaA5y9O322LdGZSXC1d37Tw0Rlah-Pp2lazSNiTply0FnJ26CTrl--Krggtl3sjwHUCHHCmrsg_Gflz88b
    - query: custodian:carol
      order: interleave
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: qIgF2_24QfcWI9-AqwU363EcXOaCAXXOfztXdx95_E0KOPonvkCtqgv3ScDKOZTkFA7OItMRy6-eqCKRTYdnaHm1DKWVI5IL9hqM55VXxhXiZzY-F2aYEwgHv8yCdhqW2a_WbqsiGUZBaeZSEKqDxlirzF_q-q34lGOGvB15n9R5deuwqyk6sSOpQa9CFeioZ_VMIUGhSuy_GcSQmQGgMKtcTTZdtncuP7Hq5fJr1VICs-3rjm38Uz4t8DgIOIli_qeC9VirTKU66_24-9JACkqdxh70LBmTxtbRpg27R6_tNL0amAD9Wk4Ok6Jz4Bj0xWgqRVIOqkoe7ZqNDwRphtf4xhClK0OII6v02hNyegmtCl2GQ-vD58c29pPFfCTXeB33uNrpnw1zthuLTUbydK597OTCKICEICmQRlSuZdEzLGglUyEXUghIlUT1t--wCeORQ_2r48Z19YxNJq-nGQXjycEaPHgLVlCxLdGHAQdhXWjY4yZxD8lLUqrLQSFwQZROFNUlSlgBFQ0VENgwTx-DR4NDXVrtwIBLe83ZOMCJJXab5-YlDmsvCutFYZo7r2CL8w8uzpf1F-bwp2OixEqTIwslnDdeKhFDLXxWwNerfjL5JZtLGWb5nquAV4tu0l6dvoIZomriq2eOrvHeLtdjjRDV-43M1BMQ2nRO2oCIZH3Yci5gdXpxJZlqI_Zkbu8z680hqqPFNUI26EsP7TxOtGTsYEYUfxsXNaqHap4_g7NoOPwFJOh7koghkhIqqnlrBjMt6d9yAx2IsQ3X7s8J3KIP7hOz_26Pg0P4sGXoj3Qeoc0omSnK2_O1kSz1mtizfYpVZujq1JGfiHLN1AB_-QCfdOGZ6PssP03ZQLRAEIKd2xGjgkNE1CLjVpbGxm6UY2_Vt1deOzmT3aeca-p0HhzABmuBa1p5PjBwhjV11VjPhqmRwe1W
      tokens:
        - kind: next
          row_index: 4
          token: BMrlDEiK-1XoHu0-cCom5j5bOpJHI9gw9fLbMWseE44DSJBigzquRNsW0oELp2G4bATC3nhKoa0ABZy65Un-22Sv6Co-buUO602ZLCsIr84P5GX3YssO9V7rST6TX5SMSfNjWPaKKd3Xiwlq6ZAMZCHTGfgL-IJXkoRyAFyPq38B2rgmWCWrw1GGbEE9NM7V3-TEZu4LUaLngqEWxWlXnzSCepp6KAQY0A
        - kind: bookmark
          row_index: 190
          token: BMrlJ2sjUrwXBiw3ybHGlhk-oO4DkKRIcxO7Pa_PGltZ73PNoU6EX5kHuweYRx-UgxH6JgLvtuCy31JEgh7DG1IQUSgtPnsQkBWxPVChbYhIBGpuyorRipxTtayzbLDmseIWmismGiRF4APYfe6rb44WB071oFTEj_Y1D6K_Qvx6fNaWQjqtJyYkuw59YPy0-T7nKsSnLLVV2AuhYMFoUhOJPOc0FIi-1tYfTavmCXIYEg91
        - kind: next
          row_index: 396
          token: BMrlKFjKYKVfm6tj00EN3JfF2vV5htXEJSYxfr4V_bW7w_BKDhugndIctsf_5-NUm6vAnrRkcu35-okEuXab78JNLk_xVn6CIvlCzDvHzuO_GUyYxmZ_zwZndmJ4v_uuJashA7Oj0RGF_rtlAx93Ban3GOvczFTMaLe9mIlWZsQhj2E-eCU47s2jpYtNyrMbwFriJ8N9KE4O3qYlRJAgXyV3rHbax0U5BNUaT3G0qEswy20g
    - query: custodian:carol
      order: newest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: ec3amTOzde6PGZdOCf-QB_1WwemRhqjP1VV1BwPjp5a1uBBmzA1ALNiHGfg06P_2Oz7hIP3K8J7s3XapqHNasXfxYUYETstGxOZHCIHhp0a-gkGj2xKdEIRAQL3ZP0ss2_nKmS0oocQej3XosGP4khghkoh7JOwF2oRO2nMQ1B3M-4DVJZL5fjerwNxWLXFDKhdeDmYl5-abJXCJOM3Ze8BLUqlLD8Zx4yjYXWdhAQGHOPNog74_buZkI_lqJZpxdX5gci3Yvo6d0ltuV4uAnqb5GWtLzp8u8wCLt-T1lUhIUgEXUyglLGEzeBTXfCPF9pc258vDQ-2GRVgqxWj04BJzk64OWkr2o7YZtFCusvFQgBSlUlFNROQZFwQSrLJqxN9YZ1482rQ_ORCe-wdKbyD9TKir9VeC_qliOIgI8D4tGcy_SuGhIUVMZ_ioFe9CEKZSaeZBGUsibqTUuLth1znwrpuN33xhf4htRpDwqN7ZoeqkIOLB70xhqdCkJA-9246_U6P7cutn_W2aqWaHdnTYKRqC-ey6MRIt7OXOEchjt1_VY26UxmbGVpLj1CNE1JjqZupVfYizmtz1kSO1sQ2IAx9y6dMtBjlrqnIq7TsP6EI2NUPFqq0h68638zjRdjLtHerveOq2riomIZnDslIwqTxEOip2U3bwqwF-f1wIrtXVNDR4-DTxgwEN0VLdCxVlgLPHEayc-AXjGQ-nZdSuRlI9mQICcWCEKITC7O59ClmtegNy2hv0I6OIK0ClmA0aQfNL_tR627pgbRxtmTUz2438jm3rs-IC1VJr5fHqQaOpsSk6qyuwdeR5n915dhyCv8gHEwaYF2Y-ZzXiFATkOZqIDKScv3qgCtvkZdTTtcMKGgmQSQvBOGlG34-q_qzFirxlqDxhVX55qM9hILI5WVDKm1OP0K_E95dxtXfzXOAXaCgFon2_
      tokens:
        - kind: next
          row_index: 4
          token: BMrlp9KT_1afzlmMood9lJBohxD73D0qxZqzFhczZ4zrsrgS7GXCHtqTMPRKfIAO_TnWnaVGO4Rgt5SvxDB2oZs4vKRw2GmsMlBRQuyV-NuyR7Dt57TFEK6HAJFaJbVCCJVu5rm56BLwnsLj0y1EdUAEXouTZ0q7yQqztan3vgDsJ9-4I9-C-T2ONgnH0ieyLBtfin7-ngoVTGp75yoNxLY0ZaAe0v1I0E5kh6q2CgbXoA
        - kind: bookmark
          row_index: 190
          token: BMrlLc1aK1U9GB55aah4R_vi3-_FHmTEyaTGodoVlw9YVimWcBXVgThO_tvGUkfn-2N9OhoS-cVeuvnWKhQ7vSePcHWk42rNWp5wkcOhh8Q40o2WBOm5VgqZ4rX-cb-mDCQ9xRoPNF_QCzXXjSQjGL58uKOLNnMbo-YgMreRkBQz6g1u9a-Dx1L-cTkW0eBfRz_XfWKhrRjx3V2_3hj6B9CNjWJYlrVVMikYEb452v62qKswn2GutthTyhGxdoZMcqeetQ
        - kind: next
          row_index: 396
          token: BMrlwsxHJEbn6EDlQhNfAl-tX7ADqoLLHfRtrKFoiiV6DOTdk0XA3KpPTjJo9P7uZt0z9MzstNretUXImJiN8uVaA7uUM4f5ko-72YqX8_3ycvj9nwHq5PTeUB4jVAayeLIUk-P046F23iDSqH3YnkV_0ZSe9LmwC9vNzto6KxJtg8qZYGT5b9-Z3PGVYUJra0Gf_S9tAjBuKyt9hUZzvFTy39tuRz1ti_OPluQhFPY8dgUbfjeyeOida0FXgGcOnugvOcO9aLBIG4aw9T0
        - kind: start_time bookmark
          row_index: 396
          token: BMrlqMyauSS3awqsER-GvYzLTQInMSn4roQiUGEd3rRnR5UkG81yBSsU7n-gKcBpI9lRILkH2Q-CJeYTsMoxBTWUBDFGXws4B7aBK2slpiqAqiXCKRwRDZ3y-MRlUJxK2g_trg_gWck8447-qhGwFchH2lthKx4K58UGezZT-NChnHW46Pcb2yo2Hb8w4EmPcHitef0sXfz8i8satxNg_45JNL-8K5l36T6q-oT7
    - query: custodian:carol
      order: oldest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: 2_ongFaCAXXOfztXdx95_E0KOPm1DKWVI5IL9hqM55VXxhqDxlirzF_q-q34lGOGvBSQmQGgMKtcTTZdvkCtqgv3ScDKqIOZTkFAXiZzY-F2aYEwgHv8yCdh15n9R5deuwqyk6sSOpQaHq5fJr1VICs-3rjm3824UzmTxtbRpg27R6_tNLQf0amAClK0OII6v02hNyegmtCl597OTCKICEcWICmQI9RlSuZd-nGQXj-AycEaPHgLVlCxLd0VENgwTx-DR4NDXVrtwIf1F-qwbwU3p2OixEqTIwslnDIZomriq2eOrvHeLtdjjR8z63680hqqPFNUI26EsP7TIqqnlrBjMt6d9yAx2IsQO1kSz1mtizfYpVZujq1JNE1CLjVpbGxm6UY2_Vt1hjEcXO7OItMRy6-eqCKRTYdnaHqW2a_WtncuP7U66_24-9JACkqdxh70LBIOqkoe7ZqNDwRphtf4xh33uNrpnw1zthuLTUbqsiGUZBaeZSEK9CFeioZ_VMIUGhSuy_Gc4t8DgIOIli_qeC9VirTKD9bydK-wCeORQ_2r48Z19YxNJqrLQSFwQZROFNUlSlgBFQsvCutFYZo7r2Wk4Ok6Jz4Bj0xWgqRV2GQ-vD58c29pPFfCTXeBEzLGglUyEXUghIlUT1t-CL8w8uzptLGWb5nquAV4tu0l6dvo3Yci5gdXpxJZlqI_Zkbu4_g7NoOPGHAQdhXWjY4yZxD8lLUqBLe83ZOMCJJXab5-YlDmdeKhFDLXxWwNerfjL5JZDV-43M1BMQ2nRO2owFJOh7koghkhP4sGXoj3Qeoc0omSnK2_ssP03ZQLRAEIKd2xGjgka-p0HhCIZHxOtGTsYEYUfxsXNaqHap3X7s8J3KIP7hOz_26Pg0GfiHLN1AzABmuBa1p5PjBwV11VjPhqmRwe1WB_-QCfdOGZ6PdeOzmT3aec
      tokens:
        - kind: next
          row_index: 4
          token: BMrlepaDGteDc7sCN365PKf8d8KpawWQeu1LGd1HlT3Nz49Z1sogR_szk2yoZ6HlSDB9NLme5noqwcSzDDT_m2s5tztRYPmWGTGruflPPywc2UA_q3QEWOl2q79nfLjVvg6cyBNR-R_a5_GWyG6kp-7loIoptkrBSBs14VncjcCk7Q3Z7pGKy5UUobYAb8mmsQ2IdOD-SrGw2F1LqH_bsPw6rwZQs2ls6LZbQys5X34JGIBEkECVy2mWirgICRw_0Q
        - kind: bookmark
          row_index: 190
          token: BMrl5GA9RXcWFH3xfsQ5koKuEGTzSkKFJMN38_KAt9dKIMy15BWlitLW2y0QOt64Nh94PMUYZmY5SxLEn_qUwbOgCV4bqqIftir1pFNH2B-kS4t9HhMn_1t6cG7LEGScdpVPrVSUTa8C_4wu6yvc56mlfY8jztL40rcxvGbt7O4yDbw84Ma-xxgJVkpV_huQEQmuUMfN7Ie2Gk6T3wTCwh2u4UQqBQlOE48JOO3lAjJmK3KreoVAEy5zlU8l_B4gl8OUS9tkiJqanPu_zCk
        - kind: next
          row_index: 396
          token: BMrly3sPNlUIPfPqlirOK-XHzqsaUykXAw0MkOouo1ECmXr7yxaDESKUEaR71FhjjqGHY35Z3KPhdtHgmcKX7eiq7KXELlzH3uE6kG04SI32M7Gggzy6nnwvio39DaEK98gflnMfnRKEQrAw_Yc8_210eymSaBa5alJkTmtx3yyOpQYWH5J9rjGRc957PQHlh2CEt4aIQo16GOm5lL-7HjvZ-QucLTtMJVWEU8vXVjHRvxJ3cFEG0Q
        - kind: start_time bookmark
          row_index: 80
          token: BMrlKadvQeILfSuFwJC_2bRRNSyUPerXPeScfDSJ4e3KDRSRZOjbOZYZ0NWqw5qD7bF3FwnwZToY6Ey0Nbb_aAWmkP2hrvaRlhk6gg-eVpI6xhQDuiv1D8sG9VJ_kG9x3W5bQK_rwWrcecM1sDcxGiL75BCgoSBt0E2b8bzgtuuOhhFTLozYsqlDIOlujHTCdzFNCbPd0LleppzfVrS4p4pBZFM8YjcxKPVfvVo_
    - query: otter
      order: newest
      sources: [seekable-projection]
      rows: ogDArP9abGLj1CRS3aina3LfrQFYEQ88PCMyuecKhmp0BBx4PJNK6E9UN2rLC1cJ3XhL5VZMmrRDnOehv7sUv3XseuYzFnOiitEtk0EBbwJAbg4XjsP4vhL6gXvmgwmufvUgM_XQStA-ZXaEFmBJ61wR_WWJQo-yNTBTBaa0vviNKaohj1tFzlFe4FNhCA0fXovpXi6LGHQi3eEZEssZeCztIgk_1dBHnfJ5ro3uJ6sqR5nQP-rXLLfQWoAga_kKFO3hdl9TMItkVskJOMZAhaU4Mc
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BMrl2dsMzJKwJC9prTvcEWxdoWaq-qgdAM0HZVnH7dvNQrG8YXtljeFa3FO7j5yDA4bGj30RlDkgCptsPxi1_VsZrgZf1WvssIPwfQHnJJzvRCy2tkO_UUn7Yz4x9FljY7SZvq-HLmCyvEndMvuzyjzw8cv_YL5X3PTK3g
        - kind: bookmark
          row_index: 56
          has_previous: true
          token: BMrlrcb4CtSSKtLAvcP4XBwwdFX5sRQEScJzgQr9ITL_t4qp6-GZGz-6hjggYOixH46rNCvUKRz8TNDPhWNqpFMIP3EYAi8RM8-RYMbGemVHC4CZRmPBO4b47NlC1BYt-_bGqXgelaly53wNXROsd84U5kY85wdppkXsK5nW3fy28UlGZDaHo3lA9BPEFilvjSZxLKmbgJM8guJ3mzJMycEcpLYDTL4Aol73UO3UfbZtV03Jaq0rjS8rUepeN4q7Q8RaNpfp19SMfMmhElynaJSPU5zNlvic
        - kind: previous
          row_index: 52
          has_previous: true
          token: BMrlY3iij_KBDjkK989JOrq6GKLpYxOnc611b4j_Vr2gk81nAFFQk0lpV1UA8cTjtAYXpHTq7ZK5l6Ryso2iA9NLDbPis97zi2myLs2C8iJj6a3S8d0ouBHPzCUXir6hvM_J-x4GSRwmX8FEq6RTbYZcgA1sJknN2eIRFOds
        - kind: next
          row_index: 117
          has_previous: true
          token: BMrlZBI_vf3oN6AuSn0fGCRXQ2e7frryc84ETVkRISzw6h9HrTTpJVgIFYN_vCyvMlKbXHpthbLLm1zqNj8zIR1_x0S-UnsGS-IfC57I4ymi5T9gA6hf2e0GcW1R-Rzo_KfxWybCVy1DTNrGs2vZjVvLsPA2afp2nuofjaI
        - kind: start_time bookmark
          row_index: 108
          has_previous: true
          token: BMrltL94dpXyo900IiGGZM5wX9f-oBGrQNpc2ggztrzMtitHtltYPaTMSE9Tujjtn6ld9OiJqdEd6BHhEGekHUi8rCgICSkhJnNlM073mTO7v6AriGkxl9mJTmIWD_xbFij26LlQ19KcrtwD16RWgjtGJA
        - kind: start_time previous
          row_index: 104
          has_previous: true
          token: BMrl5UsTJmN5qnSDaedL6CDVy85lVzQNNcUDNfbx344s9hUnHH-MDomoYEpKIJM5G1A2NZHgqG8wdvElS6HNIHM9ztz-v3MfMxPKzfSBxhtaQmIJIIEuQPdi-KHbzLSkTfDHHZWKUb1QCUNr0JOLP9oxNsS0xss
    - query: otter
      order: interleave
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: eAC5McVRP086DLIR1p3bA7OoxkAXKsEPrAUL0fGi3aU4haZAOMkJVstkMI9TItX0CJy63wmkXMmBmN-dNPrLCj3iDvI5IL93YRAMfEx7nEbVwDhpOEEuSQGgA8dl3hFOkKa_AgWofQLLrXP-nQ1c2L8o-e_cqA96LJz_O4nTUQgY7zWLqUaLAhR5sqJ63uroJ5nfBH1dk_vGFe7ZAdlPkN0JYnwQPjRMneRbmxotYhZGorrboe7ZAYBZIgzteCsZEsEZ3eQiUt2Zvqh_g-qLTYPydM66V6E0_vSBuNZJert9VceP3rwGdLGH6LXivpXo0fCANh4FFeum3cjuqs4b9Bjjb1HtzpMijsHUKDblLCEFzltFj1ohKaiNvva0BaBTNT-yQoWJ_W37uIVYneMjglUuaiTL0A-dUlsfxnyYgB3M3yvbRAZFW9Gpves99do7wR61BJFmaEZXWCTXXatQIqsUgID2tLYap8DKNen-nqA-StXQM_UgfvmugwvmgXL6vhP4JXDi546eflDo1Y-HtA-1KKsbQVFBKwMN0xGWjs4XbgJAbwEBk0EtitOiFnS6MQLGclvYCeykdLJcKDVDeg73f1b7kpJnhrYzeuXsv3sUv7ehnORDmrZM5VbQwPyJsDs0i3FOqE6l2jM9CFhL3XcJC1rLN29U6ENKJZI7Hy171maNS7FJEZWJF4OHB2KdgArbYHfJPwPGcbwE6ZPJx4BBp0hmcKueMyPC88EQV5pGSfKa3Ax4soTqa1BVSRzxkxjPMVs3Pm-E1DylceFYrQLfa3in3aRS1CLjbG9arPDAog
      tokens:
        - kind: next
          row_index: 4
          token: BMrlB68hYOcntgXJON_jAFUEata0uiKuh3K6puLizZfptupp-Xs8pVrF-ASMqPDmXBHuKguf0b8so6HbOfsyEVliZq1WM54wsiWp8k7xVO8Vz5i1y5_J2JGSwmyPd_nN5yuVj_F3FDPv2l3l-AtRC3_CGwURea5QbNkWwMTLBcQ24FWhMDSzp0PxhnrmoSHm38-7vZmiVPV5f8XPV-Cnd8qEcl-XX954Nm61m5B3vcb-CpHG2T0D4KCNaW3AVLgFSBDR7M0
        - kind: bookmark
          row_index: 162
          token: BMrlZ_COWclO2XWUXdzzT7Hg_Ipyf99iBQzzO41-ywSjoE0WlE4eWnuezaAdkQnonOLd8H-bRud4EJUOrfY-nEsyYJI2gOzHVsnzrj5vLPoDeFWbFANxN5uU7Mt5uU2sNJq2sErKpGY_sUzCGqahmEZG8rWgLTZ0fG5sRgYGFNQixIwVSusOFsbLCFRXiaPl8BSgK3hn6AxLvVoQMwa1NlsWpBFabkxDfEr0wvUExXrWOhZs07-Ox3sU9OTrhrrVe1yN4_DbY-FjqZhgenQxzE_RrFuDcLrZgwZkdpMms_oHA2U6AH7lGn4knkVDAJkYonaSixJCUctqAI7Ce8KdggGzCDqDVcGxryrXb0l3gJ708vfafo27dRcNVgo
        - kind: next
          row_index: 339
          token: BMrlKpdXi23z4rKQQ7_vRe5OQhKo3ZkIemXRLAcruV0exMMmeqLFPPdDB602hpgfqZOnwjpksEXEeP2TpjjmV0xIcjhKQHr6A7PbcgjIwRcfgXzAR0n6CYzS2PtHudRBi6JQWJawJaoLesLQ44MpFRy1CQ7Oak3MD0Nz8wyP0YY9WL4YQSk41yev0x7_SvrmelqLHPhSh-fMRreXZdd2difvajO0og1G_bTL-v4bIGKnZtQaq-SX9uUB2XDQfmg27fWjmQt8reqoHw24
    - query: otter
      order: newest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: sox43AKaSfpGV5OHF4ceyl1D-EPms3MVjPkxzxSRBVa1Tq6ZwEcbPGPwWJEZFJS7aN1m17HyI7JZs0sDyJwPbQdLykCevYfJYHrbgAKdB2CFM92j6lqEFOi3hrJnkpb7f173egclLGMQS6Dofl6e54DiJXsUIqtQVDKDJcGW0xMNKwFBQVsbKK-1tA-H1Ynqn-NeDKp8YatLD2gIXaTXWCTLaiUuglMjneVYuI37zpHtb1jj9B4bqsju3cum_vE0V6o79ds9veGpW9ZFRAvb3y3MgByYxnsfUl-d0AEFLCblKDHUjsMidLwG3r66dMPyTYqLg-h_vq2ZUtYn0JkNlPAd7ZFevGnTO4z_LJ96ePVct9erZJuNSBBZAY7ZoerborZGYhotmxRbneRMPjwQAhaLqUWL7zqA_c-e8o2L1cDv3iCjrLNP-dmNmBXMmk3wy6CJX0It1pIRogDArP9abGLj1CRS3aina3LfrQFYEQ88PCMyuecKhmp0BBx4PJNK6E9UN2rLC1cJ3XDLhL5VZMmrRDnOehv7sU86v3XseuYzFnOiP0itEtk0EBbwJAbg4XjsP4vhL6gXvmgwmufvUgM_XQStA-ZXaEFmBJ61wR_WWJQo-yNTBTBaa0vviNKaohj1tFzlFe4FNhCA0fXovpXi6LGHQi3eEZEssZVReCztIgk_1dBHnfeAJ5ro3uJ6sqR5nQP-rXLLfQWoAga_kKFO3hdl9TMItkVskJOMZAhaU4McgYUQA8GgSQEuOEhpwDbVnEx7fEAMYR93ILI53aGi0fULrAEPKsAXxkOoA73bC5
      tokens:
        - kind: next
          row_index: 4
          token: BMrlWtT0HfzMzPVGFVl554LXZ8dVwcKzoWV7zgxUP_I_qjVWvK4OcUSxIc7AzD6Kc1KoZQeRs5EZd3dJwY8yykpiOYUXumbgfhHvaoTvTxcTVtcfqZV4EBZls1AkUHjbZBACY0gVnOZldQFQkzZtLY5_lPKMWh3LppJuJHRjakGg2dlthS75tnXsSb8QAgtgEPt6EyU2D5GkYV3kiSJMGA90-oPLIo4k901BQL0f1Qj405DK1QFUPUO0pnoWhIFmcuTKTegDZNL_cwFYk7y2Aa0tUjPfItAl2aM
        - kind: bookmark
          row_index: 162
          token: BMrl7voivs5205eQZ4Fh7U4nsghMGQ6v8LY1ZWzU-1cphS1fXEndz8HkQd11_cmNVktF6b2H7FJagwHAMPvXDtmeWbizEgJl9Yxh5CALOmJnMnRnhHxObi51fL9-ihpus423EyWAww3NFjHzrwtIj8Ge3FhmPFWRdG4kb4o9fksUgJCJ4YGiQtijxjwenZqSE5Fp-lBKbDRmd7pd-IIY5fMLIK9nsnnQEQIrLLZZ0w4n5ZHHX_pXb6IW_EbRlGh_V6mgMr5vmRs0i_IwI3JEG8Z-lA6cM3Fe0o7UQZfwCaVpgGUago8ZxsyNqkUEdIDdF2zgYPv-aEO1ZOG5oxuxoY2xU_Z3JPUOeW-l7m-U-4PuL2hv8giLs6YeSfewPAW4FFdjSQegq8-cGXh9VcBkVoUGIFzs
        - kind: next
          row_index: 339
          token: BMrlme5IVe5qMaDbe2ZMaXu2Gu_pYu6ZPEW5GLx5IfYHvK0VZHmILPkI2Zg5oz55oRrgPIj3jero6eiGjmvKa95sBnCdzht6F6N1G2Mr5KQv3rtGiAKI8IPacdgNm7HXrw99BCfM9d-N3NLa93WQAHzFiRLFHD8b8BUj64EK0tQdthH4Jqi0eFGKis-huYRB6dqaoEGELJDXQ00k5e_4vfLSmp_XEIuiyphViIZCfZPsiaBzyFxCDZwtWXRh__mdO4PIZWcOW2Ko9LONgDnNuszeAi5Md1MIyOnbLGRvbASt
        - kind: start_time bookmark
          row_index: 342
          token: BMrl1NoY0e0TPIGNiay2ByYMp8zpNYcLquQwiZEwy-Lk_CsxjBU6yGORkyVbelSZ55RFL0S8Jhr293mVQ_pZa8BkqUqD9B0bv_MaWEmh8fak6tTVTO-LPHmxcuHeUASMXDVKX1G0NeL0CvF7ZbVCqWnQs29ahvRlDs2cgmbYx6dYYczdUmXCBzz_Ass9v2rpUsINRE-pG_S6ecBDHLKJ8o-7ORr7QK5mYhd10Krs0M0zA6nGIS_DFhVYIvb4pE1JIIPTBBV5vkCx-h1iuIwy4csA09Pzssa6HjoTCjzPaP-DRAnBF02AcKMObWTaLqjd_03WxjCnIxrW_QfnQmOuETdXdVvJXnjVl6bukob5ye7-vppsbFxEnldt0lPKfBYSW55TbBIguGHuT5TjQt8HE27_usBQnAGNlsI
    - query: otter
      order: oldest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: C53bA7OoxkAXKsEPrAUL0fGi3aI5IL93YRAMfEx7nEbVwDhpOEEuSQGgA8UQgYMcU4haZAOMkJVstkMI9Tdl3hFOkKa_AgWofQLLrXP-nQR5sqJ63uroJ5eAnfBH1dk_IgzteCVRsZEsEZ3eQiGH6LXivpXo0fCANh4FFezltFj1ohKaiNvva0BaBTNT-yQoWJ_WwR61BJFmaEZXA-StXQM_UgfvmugwvmgXL6vhP4js4XbgJAbwEBk0EtitP0OiFnYzeuXsv386sUv7ehnORDmrZM5VhLDL3XcJC1rLN29U6ENKPJx4BBp0hmcKueMyPC88EQFYrQLfa3in3aRS1CLjbG9arPDAogIR1pItX0CJy63wmkXMmBmN-dNPrLCj3iDv1c2L8o-e_cqA7zWLqUaLAhwQPjRMneRbmxotYhZGorrboe7ZAYBZSBuNZJert9VceP96LJz_O4nTvGFe7ZAdlPkN0JYnUt2Zvqh_g-qLTYPydM663rwGdLMijsHUKDblLCEF0A-dUlsfxnyYgB3M3yvbRAZFW9Gpves99do7V6E0_vum3cjuqs4b9Bjjb1Htzp37uIVYneMjglUuaiTLWCTXXagID2tLYap8DKNen-nq1Y-HtA-1KKsbQVFBKwMN0xGWJcKDVDtQIqsUJXDi546eflDoS6MQLGcleg73f1b7kpJnhri3FOqE6l2jM9CFB2KdgArbYHfJvYCeykdLbQwPyJsDs0JZI7Hy171maNS7FJEZWJPwPGcbwE6ZTqa1BVSRzxkxjPMVs3Pm-E1DylceF4OHV5pGSfKa3Ax4so
      tokens:
        - kind: next
          row_index: 4
          token: BMrlINsAWlHGJMYM3ZiXIJAs7bIJnm4xN_RitPnuRJR8riIEyxSfTIVO3KzVFgs2nNHUNEickIsmFiGBzx69z4Nryqqcae1dfutGx4Su2WXaZQBKrocRZF8gIe2lZPgS2JtpPBJ9zawSqojJ_ClQyUNH0aN3N0oRZvYC0jskOf9v3o_mX4lHWyN4ZC02oZArRWxpF_U73h_ntf6U_8jdANeQfmm3le-UEEA1Bo5SElxj6XEnw4meiCJJ75HyjOjTvD3bGVnNGJYWxyrcIUXmhr3Ox-U4c6Cx_eRu1j0
        - kind: bookmark
          row_index: 162
          token: BMrlh-zie7HEvtVFLSBvDiXvWXRL12LzNPiolfU2prkv3UwcCDYRi7KrDtIS3LMwAZQxlejN7yZGqZBLXbTV2XRDt82-PkpRrL8o0aMdS1EFFrxn1z0HR9mO2WSRpM3azq1Te-QVaoU_v6XPiCs4UpvL4qdeOFsomEJ10iwXo5tY2h6zKdBXt92CuhzXhqoGYG70gkUdg_LXcJ0GFKRFQKreDpt2j90U7a96RAJu7Ug-8CcvgQh1cDRvFvYyY7TUJ3jEV-MJVL5AzUWLOkkS7y0xYlRxih-yDCYR5h0jEFFUgoNikcNvay81nR-soSfjHGskM7yaJkmV8RzxeAlTuySdHdpTNMfWdp2R9kTNgR7OwHQHeX7bMfUAS9Tz8bOxOZfKHy0VDMJwGuGcKA
        - kind: next
          row_index: 339
          token: BMrl8boSvxmrVUpv-4Q2QlbgDbXlfBb2-79HBjbKYEg72xhmkgGHBV55KW_gqJ255h-v21keBFbyRLEMPJSq1pvsmwtsiQmGshjMdNdmJWzzrHLnZxEL6rcl0wjcDAR197kriAOzEnxpi-0iM0RqLqnWs_nKsqjqgwsC_zYZ7A_jOW1IwLy3nCeZ-FaZPAtFv9UknXx_8KTZ69JBSwLH8G23vJDqc6-aKB8aVu6g42rk_ytKCN3hUvOmP_3sflPsivrvGMs
        - kind: start_time bookmark
          row_index: 65
          token: BMrlF6lxbyIf7FaNmZp1Z1cMiZ8SAWyvR474LpXley3OG4hTAt-KGk3ZQOE7_EIHnbzVN8jL7rFZkhESQ7wEx0EKtMeurY046CWLad3g6YOD538I6LE-XBoh69s9DuYffCidf1xRwRKUezSXLyFLxEnYa3lyx3Y96_NAZrkWaoU1O7kDHTI8easJ9SuSEXTFkTTwi8BPTl1kgtW8tbLGJw-0dVIck4ohWofiH9wVIfwkjznafSgVpmZmyxRqYCnqZya-2-Cnso2Sse6k1cI2OfIzZBQ18XekD-vU-Q-r74XJuLjwyKrknwMH0y0q9Nhm-Tvz6m6jsjINiKVAWHuyQrLTv-44V3VlpWzeXfIcCOmRGMLj9SIoGhkDd0lnzB5YPE6eJugO7A-yDNCNWLDTCxF_-HkNPJk
    - query: zebra
      order: oldest
      sources: [seekable-long-shuffled-ties]
      rows: -JCDeus8
      tokens:
        - kind: next
          row_index: 4
          token: BMrld61TIB7TFQsAMwcShvBDepIhxDAan14qrmbliAYO_X-Jq_melgkmiYcs014Usi5k6OJ16mOG0Dgo8eL2sWM-9TJiQPZaDYZnwC5_XYoMkYGTnYgNb6KYztPi7g8SQJPoysseG7akX2dd9t5IvzYh3PqiCjHzvKifgohkiDCKbkAoWqoDaab9e6MngqNMWN65yIF7l-DgewFYBmtU
        - kind: bookmark
          row_index: 1
          token: BMrlPY1a32aFBSHcyqiwpRFWBJP4g3I8GzFaYei7tC67tMKzfQi6wvw9dC_kepeBToWM9JbJUmjTJzFO70RQMs7uhNoAqVuGgV_96ME3C1Zun4LuHERcy3YcNraFPbRKoUZ97b57mFQWA5wBCn2bnJ54xwyrc8V3rHjjNf11WKWcJ9wZfYcphjM1m3GMwhmbFRCATIS-Ff4FTfgP9LGH08sOJAYBL-GN38Z_wm_Hal3bVIp1ylteKntDYnXNudLAQHWYJaREqrGNQm38Vz6UigD7O8O5-nAAEqo6jgqBCy1NBWchoG57lv9sy8cPbVswuwAi-JsHwZkdqmnp7TdaGSMrtDQ3Xqh6m4rAd0W0IXBkxqFbYOM4O2s
        - kind: next
          row_index: 4
          token: BMrlhn7N6GYaLmKxss4aHdzZmoO1x3yNpCqV6Ld4aAxWfzq-xhVJPNsGOrB6gx9y23UB8ijcre-LEzgtUlO6eehhaHn3JjmOZ02n_O17ggKswgwc6jU7UXbGIq-fIxOSb6vKcdyRyKiFH7qMIUNoGRltMTUX9V3Xwqqwn16RZs0iOg3LG9Cm8LeWEvhHebagNaOxcNFFBVQN8pF9p1xm
        - kind: start_time bookmark
          row_index: 1
          token: BMrlhsUYE8sznTJQSwSb0BKwa2urfifJaac8494XyUSYOckTArKElmuXtlwzrjug3azfxanhQq8vZPN1W-uYNSVzC6_mdxHOQWBlngSZtBEL2MAfkxqjTdI_9-OaQ7vldlSe9ia9MrpH4_wkYdqAahnVKPH4aDhbJYEZnQ2vs2ZhIwbUfPDoNT42mmZxEUab4bE_N2OKPhuKmIjqEEwUuF4XNM0bNtzWUGLTeJwIPLIl48eo8dpzrLCEBSQknIfJoE3im32-dgzNLXZ5E-F2xbf14YeAbRQkR6X6L-r_JDVqXsD_FUSbEvmQEsZFx015QuRJNG_bk8vxtEBWpW_-1c6pzWJIofsAJgk4DahK
    - query: zebra
      order: interleave
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: -JL8vOCDjdCAeuEDXcURcys8iU
      tokens:
        - kind: next
          row_index: 4
          token: BMrlP0wNbAwP9MW1EGqIENWf1-0A-UWhh-wHVTeYYKHHw6SsMOr5zlq2rj4Du-f2o5AHknuCJgFtcDvLS7qf_1G9-hH5aRSavRj_gXxgvLtm2fVoeaShgp-aHeLSrDzWn4_8ZCIP_FWhFrmY7bqM1VPNK7zmCxlhUINAqokyf9PpTun47vA5aJcjHQ1M5aws0E7-LChNHLgjn5J-BZvL-70QlnF66HmEryqtBZl9Y5xxFyjgtgbu7LIjXwWQ7AklllethcDwIW2YDg
        - kind: bookmark
          row_index: 5
          token: BMrlcHtZZmrdqSo2ms-NaqgM7FnCq92lU3zLc6GIwPuNPxvSSkQtqTloaWysDIAvTpR3Zby92ADVTDChTBiMglx1zgm7OnpUs2rwK2zqkoJ8mzEbmzMSqnDarAmMbsikG_F5a0G3y1w4VnhWBe0BmDaNglQVkak-WA0L9KGQv5BoKTECHZYLKyhG3-dE_3BiU9Mx9GaiuApo_SQGv4U7QOHRXdl1hnvftHZX8CEhhEHSJ793ouFq5CiYcdLL_ajRpAS37wvYgCmJIXDgOuniTS719kFn_HS-M4i_STFDw7DgKukDi6LGeM-SaJPw9tADqy8IeZShtVXBah2cF28cfU7_NxpCkPOt4C_BzfZN--KffAEGAeiq4ZfAuLEvbBe6Qh1chZqiiNaCS1M6_5SJZA3vMFfGTsLQFBwdkzTuZ9grFZzp9r_EDJD-pUeEVpWcPTpnh2t8vzRuwXJ-tXpym9wFFok
        - kind: next
          row_index: 10
          token: BMrlI7uHx72H3kLgMVcTETE0kG2kDAUnM9DB0GE6b2OY1Qay7GzV7xqWw7qc-uPzHNv0k6gMxPzxOzfGtkWgzG1mdai25fIgTP9Fg5T6euTVXjVGXnDkBG4uDT8is0hbGy0d4t9NyzRNpRipwsuJpnBKEVEAfHRsbi1B-LDv3tMbjfs-a1p6XYz5Pr6fqnXh0w3LLvYNRCGJkrJtLyC36xAo9sGTczS5uoaWkPegVqXhUz5c3IUJ5Wqn-737-vDtTnGLaVfjXZqYwyZE
    - query: zebra
      order: newest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: cys8EDjdeuCDvOiUURXcCAL8-J
      tokens:
        - kind: next
          row_index: 4
          token: BMrlKWrGgqLrKCgKXpKtmuDU65rRtF0iEsknk6P5yD_8LgPpjlaUxDG7yaMdqDEdWqAl8-e1aBtk41kY09SXubnSZcP1_mnies3ZUCa1-YWYe7FFrT0cfeU1h5QYdY4lubAGqbqWtTKwo0CEB28W9NmXro-ms5Q3Tbyx9nH-masxxQaB8J-ffk4Dd0h3S5d1U0SSe9fBDo_nsnmcullS6D6GXDCVr6eY68tq4LS-yiBSDlHsy-ICndVocUSE6PQ26Y4Y2dC_jhsTnfU1Le2IYh6_75j9BHRjuD7STakRZ-A
        - kind: bookmark
          row_index: 5
          token: BMrlXre8IcmOhVQueTTYWrSHcuNB0c7H195L7N5KYEeqDvumCZi6xyzIl88MlmAysXssg832rtVw_3pl66n9biOc4zOAP0hFcET91ojZcn8mcsCRb51vRLJG6Km1y1mIL7AxirHx3PUWgS8C3-VuSXVo0ejT1vVqaPP2xD3Koa-TaJq8hnw_WCnBHJAPCaH1f_gpWk0S7-fuf_2B28sAHLLm8tIMkcTUlDPa5TeJ_xsstr9SGPknDlmAEcmY85bgT9hMaRr6JJIFg710MGup_332QYsFENKzOYJVM64bFQ0kAuw5TIZTS78h4GqraiIy4ISaMKI-qjJ2AuwhuuWAq0NIx2CzfQ0qeVZSKN96UaMmbBHPUiU5W1CJpPm1mfDJjSOlYwL2GyMEZx_qCrjZMjjYmqsCAuqaU4ToTCsa_puu5e6NDf6VW9ouQYTvfmCifelD1Mb4VvBRUpFu0nK7h5vtDTMTTHaqn9hK_dOBakz91g_9JpK2Okg6fWT0qMxv248qWqLQ5vrpzgkDqLQY9WG_fqj12M7qcjk
        - kind: next
          row_index: 10
          token: BMrlJrwclfTXS72BVCNSh3hJr4Nbk1lwDNSAiycQbQBk8mzpe9Kh1GbzPqCKA48vu42IkFdyLP0FatnlcGsNOtCgCCc2BF61E2W5GsR0IJYYv5UeK44YJ3EV1D9LKutogcq97lET-SDVpr0fLppIc7O4R2dpefokKLqXpfkdiuuXgZeCpIkcOdQvhcA5MTJpuk7_6nPwmlcuAdqpvHihhDKB4Rcf-ec2NPYQQCG9VDgan3pbE5DSx5fR2gTU40O0GojSOmbMKHyFvmRBvw
        - kind: start_time bookmark
          row_index: 11
          token: BMrlQzStcHBpdkJvgE0QlZ1dD08nZtRHxofEe3vPmk5ISGfLyaq0Is0i-8kPnHMa32qW8BycnDccWqDSbZvjOs0q-uWAavpNBqLDbh-r_T2a0g16hljn3ZfsqmlXAMXReNQ-0A-uBlj3j41gduoe8AXTpB9W-dkeIsCO17bU_4Oy6cc6sLAkXb-_qO7bmka_q6zZUq3I2fA4Vvy8-3GdnyjiCSy7BpTCXIWmGTcvEFa9ZLPGTDW6SL3l7Uol4Xud1PFvnJsm71MWvtpkS1TKIR0i0iIUg6Rdks3g4rxViMf4M5Vcsy4XgRfnbq5BDLOwS8217Z5fmFoVjrJW4qpdHUgNwKo9ZRhKPGYLUGFo_NvmznFsVLFfvTv01Le9bD1oMYQGgOSWALa2nq1GW9rNzYhp9oONC1XqmvaYJwjEzTZJyoqGRPqYSISEMXD8Ta7k5WgyJGctcRNwwb0
    - query: zebra
      order: oldest
      sources: [seekable-keyset, seekable-projection, seekable-long-shuffled-ties]
      rows: -JL8CAXcURiUvOCDeujdEDs8cy
      tokens:
        - kind: next
          row_index: 4
          token: BMrlfjqzzR6vQ4x6fnotTEzeGT7Zz3XHY9kKWhsTxI6aeI_dioy_KpztXdvIxl2WySyfcnIeO9X13MfxgZmjOCIC1lW4g-is3ljBPK8G13znjLDbLDb50EIKVMlcumZI_gVrlj_iDw7tsuSMDPUAmZVyH8P0jM7ZOshk_PfeofMbj_gBNe22NFicLuwPFY3rezweR-7XmtTeefA_80sz_8BQh_JWP7SQ1Kse1KTvhWAjiGIR5fEOlhFoOcypKfEri1-ZmOIoHecNy7vxY-edP3BOAOqV5biC1TQx-q0ghYo
        - kind: bookmark
          row_index: 5
          token: BMrl86MV6Pnc2tT80Jb5jSN2MezSNRThB0tqfvHSlz98JP7FpKBY8Z_IEq4o3dnTw_fDmgogcwFTNR6I_pPUUCgeHZ8Qe-6NWdT3FR7ojVrmC34OUAXfXUuEDFOaYZ6QlXGytkk4ZJQ9w0heLBAB8iuaIlF9fTHe2P3XLO59B1GfEQJZPEJxCoamGysZ335z0tOEHr5CJ7Uu6smU0J36Fp2khrs0j-cC1FUR0eFD64U_s3wXxPUPJi9ZIWCpMxKHJ5deqe_vI_UsId3PMt5rrXiKAy6nDM-azIG5YNy5SfZdEMYXWU0KkI7XD0h88JW78lo6jQzzabm1WE5ezeOTHa2i-Mru5cq3vZMMbXPNWFhYZHXTH01uXGj85ayLCsSoEx4gxe0mbUBxo8Q-T39zO3t54VQ1MOnCLgzJdgTay0fHLckK7KEd1YFfawa7b0806gcJeloeypOI2QmMfIM9E393thSFZCuea5GqKTKSdE9HFVXSXsqfgx0achdRoEvdA7e7ZRZpEOFrAkLXoAuyoso6Q-hYp0edbqFASuV-hTFMVYqF1zKNHVnhdZOfHeWEtKiUuG68js4RypgmT6MO
        - kind: next
          row_index: 10
          token: BMrlu0NOlJuerOwvZfTjjTiEQ9mgew7LSDIxdLqJekYKhZch-gDmZCFT2vZ9daAgTAEagURCcJfE1cnUurriffWByEFWL_eCjQsAdLA4XHHHA7LwrbUkrdx3blMUP9QobZcuyRDnrRLjaSJCReNgJfZbCmhsk7jIS_s629deQPKNImr3nnL2jqyA2M4rj3bALobhkCIta-S5cQUbiEmCmkk-d9LTctW-aanBVxAXlsohb3Nw927mZIgAqDDkhXBC_8Qh7oV08f3e
        - kind: start_time bookmark
          row_index: 2
          token: BMrlsF6I4c-jjOzsXCFnr97-79hnWqdj7BNP5xUsy35SBelPN-sA5ST0kUy3TrVyZE2aFHYgtUPZEX24wWlAQo1IT4_hTa9Al4AH1UDD-LmSAkH-keVDgozDoBY6y9UTbbFsoIB7uX1i65A6I0HkoXf7593aNzVmSAF4GnulRDg4zlAQ9PnJWgGLpHUXhE9qlHuILfCnAfcB01gxS1Ji-tKWSn0jW3Phq8JgWvXkN0FNzXi7YLumrV0Y9s3OtUPwbsKTA3ov_6iIDwOgqXqZufixomqKEBCpYGf_pEus_hNtS786Sc_shNFglB23azQyubElYINYv3ujcqkehWrhJapCnlQudD9ET-8JIzVj6zw5xkXd6OvbtwSVkhdVgWZD35yF_Dkz6PkQ-s2w83BIJ9_H6NeReVEoT9J4E-7o2HjKssONSw
    - query: custodian:carol
      order: newest
      sources: [ordered]
      rows: onatFIuB29dyFPd79f8cdcyFNgQb2JOTG4jIMSI3wEpvWbz1B-rTae7QlzUJz7Shb0o1qUxUxQLwFJ70CRvlMcgERzOrKw1RXJYeXxHfwXd12S56nU07ibYHYTFNyhIjB9TSzPDstkwBkuL4zJeIw1tQmBmsJ1iYaumcZc6twFa71kFPhTtgp18mU4Vtilxu6B_ciA68JPUuWUkGrpix6_w5C-VUfwqRzNbI8LyJaXaoBlfxVO2a1VZlNZyyOi2hJLb7ACzbfwMnnXJsowd8oU4Fhn3ztWyLCgLMbqGEx-EEM3LGA8EnougpdUGse60PiqDetFCRATJwgiq-oRwhEtdHSwNU82fyjEknzqdyklHjXhCmQCYZcm124VFtqQ-mlKcOcWaELSBoYfNYjDbmb9bOGFXSiBJDzGW7qBuzVkugRAK3pDjUECQpG9KgDArGeR-ASLPYhJdmw_sPuwKJQHqJXwuXkwl2Z6MbJplyBeGJnV28T_y9p8Oi7TeTxp_L5JWDYngefAmGLbv0B8wbvnKSrZ2ZG8bVM1lS3Goe1bvgqfL0glMtCMFf52pLrYE1sbKErD5yoBPNb8EPEjGbn1swyOBkK7rOelwBAlp4Y4Zrwd2y2MHGZwp4bPefK_7hO91yfx_mTyT-HvwwLOyM0ro_21vSx-yrubkWHEV-Picy_CfqcRkatvSCQ3gsaReDcG0dt43GuMyYGPxiSSg2Qz42xxCaMfWjF3ukJq2ecLxNcR1UosJWv2hN0Iije75Ms535NLChemFIuvmelkSgxCzyRLo-uI0RUS012T1C5kCF1RV9gt1W4rYYR9cLbSxKPKVTBPhW65_HhQa0uG_bc3qdTS9tp983PaAz1GSqH0FblSqZRPbxgPzOgxP4hNj-Q6bb0Fd6vEFSjtVFPsI6nxelaSNLA47wv4k8y2y4FGDLaxEdXVElBpQQs1IkmFaISkEpHXIfcp714nsTFuOq301hbRgG0IowL0cpG8FygVinV3Tq0g_yt0ehJR1s0c70ItgB9Ua7Io3JqDOlGC16d8g3FMbMyJaMWyQCs3MLzdrRj8h3OwEHaj6b0h7scm1qURc0OjBAuwyUw96i
      tokens:
        - kind: next
          row_index: 4
          token: BMrl1jiC7KPzqjUwL6hck6njuEDzuCOB8PyN8oOXZY-1xonigkaHiC1HCvZGx9DpIrYpK0jHlMhtGnEl9L6JAhje7OhPx1-EQIiOokEYP90iXvqq01xWwUhm90_qKZ-oOZNSZyZI2SVK
        - kind: bookmark
          row_index: 220
          token: BMrlQdsblw6hX4DPs1yZHCkCU4R1ItdNjUdO_z15cD-2eer2DAusXd6n98tMPFV_Q_YhB_0lMDSjbJG2GzxwLg3WGiHi3oUd3ZikDPpK0MLxbM6OyN3tPrfG13js-GFOMwi6CCXEvhKtA7w64DlOtciueZd56CMHU7iyjmNI
        - kind: next
          row_index: 460
          token: BMrl1GlUjtQQ18_7rDkf7ncJySLggk20DagV9VvW4DDzFf5TtMHTugpSh2qRKnku-BR7NyM2PiycZARVhzJ40W9TKoNHTSkvpvA2WeYZSQwbcS2fP55jePotQpLmYT7CF1w-BfZkOdoahsTyzCZYki19KOgLpAZCCHHz6mVv
    - query: custodian:carol
      order: interleave
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: 6ioxSiw9yUuwBAOjc0UR1qcm7sqQtzTrVVeVN0WBbI9oe5d1ppuExeQDi2HiK8yK0h6bajEHOwh3j8rRzdMLAHidv6dm5ur_75fTDg5uP72YW3bCv3AzkoOo7B_Es3QCWyaMyJbMFMg3d816nzeBhyZ7F3IRQrWmUjmuT6kdRUfO3UP6CSXFJy5cGCOlqD3JIoa79UgBIt70wO2hHwDIDnEYXlyblZXNI0N72HgtUesFc3Kzw9wH0c1sJReht0_y0gTqV3inzWP4g6mGEyhZvV6Ay5ph8HQRPWu9H4QPBdQnC-P-gVFyG8cpL0ow0IgGbR1hkdcy6vF_LPTE-EFhmuUzBWsK6ICq_r2RXaCxUzmP30OqFusT4n71cpIfHXEpKiwdfed-lrOv89p34ObLkSq2PntbI1ZuQiOz18IRSkaImFIks1QQBpElXVEd6Up0C5Pl5VXhnRyJinxMxDE4tfE2-og0kuWCftYIaxDLFGy4y2k8v47wA4NLvreFghL60ijn4GTkS5Ny_Ig0s53k4LdeQ2gD_mRmaSelnxI6PsVFjtFSvEd66MZA2G9RZJ8vl-lFspsLY7eK1UKsfMuzgj2e0FbbQ6j-hNP4gxzOgPbxPH_DSaB_0j5oz3GjByazRPqZlSFbH0Sq1GAzPa83v3Pq8tMQITxpKkdo7Aj7p99tTSqdc3_buGa0hQ_HJhWR3CmiGN7lr3CzQXv965hWBPVTPKxKbScLR9YYjCENYHZwVcRAtsGdfs-64r1WgtV91RCF5k1C2T01bIE32dI2j83z38IF5ms9US0RuIo-RLzyxCSglkmeaVS_UtDO1WfM1o2qypgAuvFIemChNL35s55Me7ijbMdphY0IhNv2JWos1UcRxNcL2eJqukF3WjMfCaxx42Qzg2SSxiGPyYuM3Gt40dcGeDaRgsQ3SCtvkacRfq_CcyPiV-HEkWubyrx-vS21o_0ryMLOwwHvT-Ty_mfx1yO97hK_efbPp4ZwHG2M2ywdZrY4p4AlwBelrOK7BkyOswn1GbEjEPb8PNoB5yrDKEsbE1rYpL52FfCMMtglL0qfvg1boe3GlSM1bVG82ZrZKSvnwbB8v0LbmGfAgeYnWD5J_LxpeT7TOip8y9T_28nVGJBelyJpMbZ6l2kwuXXwqJQHKJuwsPw_dmhJPYSL-AeRrGDAKgG9QpECjUpDK3RAugVkuzqBW7zGJDiBXSGFbOb9bmjDNYYfBoLSaEcWcOlK-mqQFt4V12cmYZQCCmXhHjkldyzqknjEfy82NUSwdHEtwhoRq-giJwATCRtFDeiq0Pe6GsdUgpouEnA8LGM3EEx-GEbqLMCgyLtW3zhn4FoUd8owJsnXMnfwzbACb7JL2hOiyyNZZl1V2aVOfxBlaoaXyJ8LbIzNqRfwVUC-w56_ixrpkGWUUuJP68iA_c6BxuilVtU48mp1tghTFP1ka7wF6tZcmcauiYJ1msmBtQw1eIzJL4kuwBtkDszPTSB9IjyhFNYTYHib07nU562Sd1wXHfXxYeXJ1RKwOrRzgEMcvlCR70FJLwxQxUqUo1b0Shz7UJlz7QaerTB-z1WbpvwEI3MSjIG4OT2JQbNgyFdc8c9fd7FPdy29uBFIaton
      tokens:
        - kind: next
          row_index: 4
          token: BMrlPj4oWkU4ffBuRJGRwxOCJWfqsmEJ735hNl-D2Q5INKXZcBR0ZrC6bij3uzkqZ8e-yXOzev25S0m9ihrHEYu7c5Wcmy1JLqQFlebBt2kElHjOzWBLizvfcmNSmuE1DcsHzZ8vvJZSokLArcTPpeTES4cFpq-h4ZlMCJ15E02owPY95zeyVQ2J9wk
        - kind: bookmark
          row_index: 325
          token: BMrl4x5I3iH9cf6rm7MtGegJ_4xmdSXXHliv6l8M9PKpbZafdR6zh3Y6S4voy8BTCqap_dynIyHOJYZyDxqmLKWqHtfxv6eREL6rUF8UDLMaCSTuj83k4Qjo2wAYQzLv8Kdo3SUgRFwdmn_kdgm4sFIL3wT9FXu9okpBxm1zc1zZqHzSPJfyi5rfj_pfzCVemEuvsftRMtZRMkoABY0
        - kind: next
          row_index: 678
          token: BMrl4vRdN_j3wbFBBYL5oF-QMkB9Z5M1Q2oSqf71pRWVd4M_Lsg9zjHeJe1srdLNvNkfkHRVqc8rsniFhEvPCokGricXs3lJgpPZV18dWgmNPS0wf2D3AUT9hH0nqqVo8fkLjYzWBNNvnY9WnihQQoEJy7_Uos2BRCeuvyhpmpB4SEuAWDKZwJ95GMQo5ZbMh9CnRA
    - query: custodian:carol
      order: newest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: onatFIuB29dyFPd79f8cdcyFNgQb2JOTG4jIMShYI3wEpvWbz1B-rTae7QlzUJlFz7Shb0o1qUxUxQLwFJl-70CRvlMcdpbMgAyp2qgE8vZJ9RRzOrKw1R2GXJYeXxHfwXd12S561ofM1WDOUtS_nUZA07ibYHYTFNyh6MIjB9TSzPDstkwBkuL4aVs95mIF38zJeINyw1tQS5mBmsJ1iYTkaumcZc6twFa71kFPhTtg3zj8I2p18mU4Vtilxu6B_ciA68JPUuWUkGrpix6_2dw5C-VUfwqRzNbI8LyJ4GjnaXaoBlfxVO2a1VZlNZ0iyyE3bI-6fsGdtsRAOi2hJLb7ACzbfwMnnXL6Jsowd8oU4Fhn3zVcZwtWyLCgghLMeFvrbqGEx-EEM3LGA8EnYHENjCougpdUGsxMe60PiqDetFCRATJwgiv9QXCzr37linyJnRq-oRwhEtdHSwNU82GNmifyjEknXh5VzqdyklHjXhCmQCYZcm124VFt3CqQ-mlKcOcWaELSBoYfNYjDPlbmC5p06UbLb9bOGFXS4OWRJhj77AdoKkxpITMQp3iBJDzGW7qBuzVkugRAK3pDjUECQpG9KgDArGeR-A8tPqv3azByGjSLPYhJ89dmw_sPuwKJQHqJXwz35o0jB_SauXOvlrkwl2Z6MbJplyBed-GJnV28T_y9fewdp8Oi7TeTxp_L5JWD_DPH2eKiUzYnmugefAmGLbv0FhgjuzfMKs1UeKY7sLB8wbvnKS-ErZ2ZG8bVM1lSTE3Goe1bvgqfL0spRm_mgDQ2de4LglLPMtCMFf52pLrYE1F_6vsbKEcyrDkd5yph3ks5g0_IoBPNy5b8EP6AvVEjGbn1swyOBkK7rOhZelwBAlp4Y4Zrwd2yYIft2MHGZwp4EybPefK_7hO91ymGWCkufxg6_mTyT-HvwwLOyM0ro_21vSx-yrg0-oE2tfubP4kWHEV-PicyzW_CfqcRkatvSCQ3gsaReDcG0dt43GuMyYGPE4xDIR18xiSSg2XNQz42xxCalZMfWjF3ukJq2ecLxNcR1UosybJWv2OzQiZuXlhN0Iije75Ms535NLChemFIEYDnuvmelkDISgxCzyRLo-I1tbPnuI0RUS012T1C5kCF1Rq2kSmPUzCxXa2R_rCqHwV92hgt1W4rYYR9cLbSxKPKVTBPhW65_HhQa0uG_bwOc3muUjqdTS6IsKBWWm9tQrp983PaAzIR1GF3SqZ7H0FblSqZP-C-QnRPbxgPzOgxP4hNj-Q6bb0Fd6hyvEBdQPH4u9PWFSjtVFPsI6nxelaSNLA47wv4k8eBy2y4FGQR8HDLaxEdXVElBpQQnzs1IkmF5uaISkEpDgwHw9Kzc3sFUegt2HN7HXIfcp714nsTFuOq30fT751hbRgGr_0I5uowL0cpI05cJyXFCSP63UfORUG8FygVinV3Tq0g_yt0ehJRdm1s0c70v6ItgB9UkdT6_E7Ba7idIo3JqDOlAHGC9o16d8g3FMOokoAzbMyJaMWybIQCs3MLWBzdrRj8h3OwEHajN0eV6b0h7sv3bCW32YP7yKK8HicmVV1qURc0OjBAuwTrtzyUqQoxw96ii2QDxeuEppd1e5Si
      tokens:
        - kind: next
          row_index: 4
          token: BMrle3c0H5EDPPYNfeeidrE9BjD45u_2qK2Prjryg3yx9BBGSM1Zqe_X4bwBIJbFclXbFKKXYdTSZkulzfQvRbNE5AVY3_i-Omoi2LQlxkuEROE7cZBijR7zQsHLNX4feGPykehR0rkRKokvm8bzHz8FPjb4lEUo0UYxKeCj5mT3tr8lq147pQw3eaZWiqIBHcnVQpQWde-lLYTI
        - kind: bookmark
          row_index: 325
          token: BMrlMuroKyeOS-Evu069yNMX-z94wD9hYEjlIYGdR8NqO9OOh7DTUyhQ1pgzaP94CZpp4QC5QKY2wWqSoPYOy8FCyb7u9jC-AWpBiX5hDjUnAKj6lS-yia0C0QXL_W3SjB1JE45Iq_siBl4DK6NekPd716wRSb_lDUB1S2Bd9B1t49aWslfNeR3ZfhdJFY_Xm7Q2r2GhHwHUA_Tj6HedKJjY2Xc1-VZXfZKrml6kCf3gbzVBqYiOjEz3n1uSfi-40wuW83nqOGU
        - kind: next
          row_index: 678
          token: BMrl_PTfi-xorMpvtkNTAtQcRO239ZVuOVBqls5SrFxWCVRnQI5s2wVWBRuMgIGuYDLIgWTG7YtUZK6X-FclueWjUkEvXEPmk4QaY1MCqZNddIPAD1JROZfjFi2zVDPJTr3oEskPsg1K-foGIe8GAUqrXelQfuu7iBqEJXQuF2SP-kS3HTQ_pZ87Zm2Uc8PjQF1T9PMK07dEGUKjtaOGWKQmFtg0CBsGb498CnQBUOYWE2C4BpczbQkQ0UHdFUjvdTXnDsF1xadzB5xKgdQfwsCe1XfyVWDlaS7z9g
    - query: custodian:carol
      order: oldest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: Sie5d1ppuExeQDi26iw9oxqQyUtzTruwBAOjc0UR1qVVcmHiK8yKP72YW3bCv37s0h6beVN0ajEHOwh3j8rRzdWBMLs3QCbIWyaMyJbMAzkoOoFMg3d8169oGCAHOlqD3JIoida77B_ET6kd9UgBItv6700c1sdmJReht0_y0gTqV3ingVFyG8RUfO3UP6CSXFJy5cI0cpL0ow5u0Ir_gGbR1h75fT30OqFusT4n71cpIfHXN72HgtUesFc3Kzw9wHDgEpSkaI5umFIks1nzQQBpElXVEdaxDL8HQRFGy4y2eBk8v47wA4NLaSelnxI6PsVFjtFSPWu9H4QPBdvEhyd60FbbQ6j-hNP4gxzOgPbxRPQnC-P-qZlSFbH0Z7SqF31GIRAzPa83p9Qr9tWmBWsK6ITSqdUjmuc3wO_buGa0hQ_H65hWBPVTPKxKbScLR9YY4r1Wgt2hV9HwCq_r2RXaCxUzmPkSq21RCF5k1C2T01US0RuIPntbI1o-RLzyxCSgDIlkmeuvDnEYFIemChNL35s55Me7ij0IhNXlZuQiOzv2JWybos1UcRxNcL2eJqukF3WjMflZCaxx42QzXNg2SSxi18IRxDE4GPyYuM3Gt40dcGeDaRgsQ3SCtvkacRfq_CzWcyPiV-HEkWP4ubtfE2-og0yrx-vS21o_0ryMLOwwHvT-Ty_mg6fxkuWCmG1yO97hK_efbPEyp4ZwHG2MftYI2ywdZrY4p4AlwBelhZrOK7BkyOswn1GbEjvV6AEPb8y5PNoB_Ig0s53kph5ykdrDcyKEsb6vF_E1rYpL52FfCMMtLPgl4LdeQ2gD_mRmspL0qfvg1boe3GTElSM1bVG82ZrZ-EKSvnwbB8sLY7eK1UKsfMuzgjFhv0LbmGfAgemuYnUzKi2ePH_DWD5J_LxpeT7TOip8wdfey9T_28nVGJd-BelyJpMbZ6l2kwlrOvuXSaB_0j5oz3XwqJQHKJuwsPw_dm89hJPYSLGjByazv3Pq8t-AeRrGDAKgG9QpECjUpDK3RAugVkuzqBW7zGJDiBp3MQITxpKkdo7Aj7JhWR4OXSGFbOb9bL6Up0C5bmPljDNYYfBoLSaEcWcOlK-mqQ3CFt4V12cmYZQCCmXhHjkldyzq5VXhknjEfymiGN82NUSwdHEtwhoRq-nRyJin7lr3CzQXv9giJwATCRtFDeiq0Pe6xMGsdUgpoujCENYHEnA8LGM3EEx-GEbqvreFLMghCgyLtWZwVc3zhn4FoUd8owJsL6nXMnfwzbACb7JL2hOiRAtsGdfs-6bIE3yy0iNZZl1V2aVOfxBlaoaXjn4GyJ8LbIzNqRfwVUC-w52d6_ixrpkGWUUuJP68iA_c6BxuilVtU48mp1I2j83ztghTFP1ka7wF6tZcmcauTkiYJ1msmBS5tQw1NyeIzJ38IF5ms9aVL4kuwBtkDszPTSB9Ij6MyhFNYTYHib07ZAnUS_UtDO1WfM1o562Sd1wXHfXxYeXJ2G1RKwOrRz9RZJ8vgE2qypgAbMdpMcvlCR70l-FJLwxQxUqUo1b0Shz7lFUJlz7QaerTB-z1WbpvwEI3hYMSjIG4OT2JQbNgyFdc8c9fd7FPdy29uBFIaton
      tokens:
        - kind: next
          row_index: 4
          token: BMrlSgQS1V30ioiTTWBAirUcrSfcKmIYBN1qJwJkwVs0SEOY_xbUIzlSCw0aDb66hoeW1n6528In3HtyEAu6Zc1Ko8t7pTKtyX3qO33HF-c3_nz3jX2-9Q-HvxMZS3HXH2sEA8ZrOrXm2DD-PIbuvCzH88ZuI6udSwTNBiG-x781j3fG0xzRr9bsv1cI152jDi6LOEfKRk02NR8YhuD2bng
        - kind: bookmark
          row_index: 325
          token: BMrlvdCzwdXg7qHgvDEraex0EGa0SF4pgfC-6HFBBcYiG_XoSWMD81VfKdNHLpK0ccKf27g_BpAGhTGwd6WOr0qQgF0Qf5klpLn3tbkMMORfaS5pmsjpRr4llY1ZE7zq36RTuR6tE9LFcbOU-vbjZASCbT2a2UA9ctDNd4ld72ev8lgrvom2GS6rED6JmMnEF00-pWEF-29XpyD6ni0SoGZi7bE9gURwrKxS5w-xKGu3BxuPJVwJLrCNcgEgiORf-6TV07f1VOA
        - kind: next
          row_index: 678
          token: BMrlFwprVIawbii38KDWck1vp85ZBVy1yrMM_vLlMc6WfJHWi7rTw6m9VflGLIgGgrdjHs7pdow1Ox3JbFZIUN5JtSghvxYvQ99C94Bo7B163IbzHl7WsxpmXTwfrNPi7Kd0mVAsdFUAjwcf70k4Z1uBGEvT2ebOYb-LozcuNwWbNj9Pdj5t4daJZQn62WF7k1_jA9BTmOxy86iZ-B8pkyznTZies7Rt4vkPOpHRLRU1aRWCf6u5ilRO2XGgWibJE6y8YS8KB_q6ij80-N31Mw7qum-zPmYV
    - query: otter
      order: oldest
      sources: [ordered-offset]
      rows: GUt-YMQCLMDpWbGVJwKHRHDBcxkdvtlHBLGoS-ku0QmkfJ3mC-ofxor8SckcypnTeplJQiMpwXE4YXsy0kx81LMrHlHuH1a8HWg0yz9_kePQdOjwO4FSU4cEEH-8fWdiI4zY9OINNz6Pxs9vIAhWCw574kgLJ6RwdXmnDqqBBUGuvqmuVHLUyQHcY4gG3Kt3VoGKyi8c-6H0fdDoabczxRZRa-zd2mLSEqOb
      tokens:
        - kind: next
          row_index: 4
          token: BMrlD4E8ZbRhz0F-R-Mhk1zKwkQSlHpq4UeJel4AgG9_6M_jn2qwvPJH1rxBQeGtFOdLknOzjIh5heQvZI8kE4EabQmHg_P8XRVBfQlIx7IEVEE4kCfeGzeUszZ2MKjgOsPynVJO-h3ulA_SCVaNMBZy
        - kind: bookmark
          row_index: 45
          token: BMrlQcgSd8jLn5xV_UtyatbuTH_bIPnJE5WNXHQPehtbz5KF_RAdZbZMl70Na0K-KB5BLD6kTafI8s_y1iof9ZQZTKAYY4MsJ7HCmu4t1QephZwFUIP463c8L0-kQFgRb8CAmJ8XyKm6e6pUjXyKGuzlVbGjry79Tr6YKJ1vg0VK_42zYm6k6e0U-cX1OBLghWFvneIzTUPdLyqn5KLSvefPC7_mP0QSZBnYKNsD5g789Q
        - kind: next
          row_index: 95
          token: BMrllsoU71dYzd4thEwAhrIjE5af3WhZnQt1Me_5OLZbqLXZ9Hef97WAuF9FOnYYZVEaexhJwCrBN1fqySftg71cohYzMy9bIDBOGdW1fPd5J5B_VQc265ygSEfb22aJOV7_r6dvWFhIOvaq-dH3P8yA36Pw02pJ
    - query: otter
      order: interleave
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: pOTrGUjxXHPtTAysRh2ct-YMQCLMDp5AG93JmNJ4XIjFDvTp3dWbGVJwcnDtrLJgTwFMVLlhy1WDtS4aKPy6cXnw4osiKHRHDBcxkdvtlHlJYyoT6o_El4RmBLGoS-ku0QmkfJ3mC-1YaPhUNnVhqyGqL41aV33U1nofxor8SckcypnTwdXfOVks9agGjOzoI_kM-dqdw8lVeplJQiMpwXE4YXsyz14nPUuXocvyHqcwzgzm0kx81LMrHlHuH1a8ZX752LtXLE5NJlHjqfgLJfL937h5xDHWg0yz9_kePQdOjwO4FS9WKg8gfFqnKbssU4cEEH-8fWdiI4zYCq7lIOfE3l02SlzO9dj7PHCd9vhOHk9OINNz6Pxs9vIAcTlIfuTeVHjntWfKmjtphWCw574kgLJ6RwdXmnDqqBBUrK06jKUcjW0nmc1WoupAJezWGuvqmuVHLUyQHcY4Rs2TPX-Y78P8rlECUGWCHVgVTDhhPGIYOzR6P40lApgG3Kt3VoGKyi8c-6H0fdDoabczxRv6aERfJ7IZGh8lGC5RemvKEwbxHbZRa-zd2mLSEqOb5gWIJJ5j2e0RJq7AlkkTukENIeVBbd-HphRETjq5s61IAeAQkN6q8sneaRYaSO0sAZ84cyxX6--ExCMiNovQdKJOrqGorOLfmaepQ0DdoyS0GoeDRfIrrPnnUkC_I3PwMliKXU4sjIOVxvYCuSEjV20EsGCrLK95EsTFd1CdRkKjUCITJrcg1bU6MJ5VaQNarbAN0TJMsPN3zdYpe77FwVFARieyw0ODelcS6L5XlXfa3eZICwn3vxR3chAVkMuwrIh9kvI6ImukZ3Q_O8IEFGTHv50ndlUaJPfUK9eRgJ6cQqe-D5S3nm8FhXPGxyC_qDzMVi2BkBrUxtguPkQVrGz-pp1u6BjiIdhtG7MgPaYZh8rPYT_E_Rf0-IBxTsFVHaI1EGK0i0NAxxCRWcRZCuUQ5Y85EdHxxQpCxMXApme1IrHFaCs30DLGFqezKTAuj-G4Gr4Yr-TFLObI-KfsqRKjw5d4u0687UXzWdH85yHccsqf0GyQxXsHRwACS4I2njArcGEtj83_DDU2nxYg0qyiWljDC-Nz_iF4w3lQvHRLrQqXwXdV0e1RxyIsAft7gEVHO2CGy1iG2pJ2yqY0nuFe_fr_AfiK4097AAdGNNwtzTyrGz
      tokens:
        - kind: next
          row_index: 4
          token: BMrlvnfVR7zGzzs2AnymwfI-CVX2DJZu79ME6dhQowkFuUdG4JOLkVN64Xj2wk7gEmJV5QNTrdNXRsXp15Hx8_rWCqQOPuyMVEuV68UE0SnAM-TtmZB7b7pPc72kbyD6FdcpSqE0OoOrQ7V2IkWBKW8JuxKo8n4i7W93NWbmctBhx9zHJF2udsiviQsyIxnz9dSgf6wwuvnEPGCwg1pg_38naA
        - kind: bookmark
          row_index: 240
          token: BMrlqZ5nptFAL_TpwUU7R1YOAxCGNb1SbIKtMU2Ka2Yp7nduMylAgAsJfy9TSAqi6c7_BE_yUdRK_V4ML2VbVksuHaKpISRaFP4D8PtZ8JX2t03kBHKmzDy4kh6wltzdZXcgNTyuyzcANXyLNdjZfvfPwSg_aye6OXpZpSg0q-1wkfe_LniTZa0vyuH1jTcc6HA6w9-ocHSv-xIG2FnpJHg7gPOqoKXVU-OXgzWk4ju1FFS36TEDiiFCJAD8ICQhvYEie-o5onswz7oBj1FSUyyg-Wo2I4Zq3s7nFpmbr4J4A2cpyuedmMbs4HiyxrAYY5lMvgR-cy6S_jOmlHUed8CD02Py
        - kind: next
          row_index: 500
          token: BMrl5uu1p1ao49x--CNe-b1BQlwIfTY2suoamUGMYQVazFNdN27IWI_P3j9OiPWWfkHLztFRq_saNi0lBIgtS9s9NHqtAF65KrQn0cFTktfj6YQjIGjEJep9L3c3TX4VQ2q9O9NmeM3KG-5REfFKOUx2nxaoN_XxodFLjU_qN2P2EQEwi7bX9oP5MkdGnlvyj7Fiei5Yxo2eC_6STRQH
    - query: otter
      order: newest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: GzyrzTK0wtEGNNdGAA9740iKObEqLS2mAfr__fFenuY0yqI1J22piGf0y1CGO2_R_EVHzda-ZRgEt7AfIsxy1RYT0erPdVwXqXIdjirQ6BxRczabDoRLvHlQw3F4_iNzC-jD1uWlyi0qYgnxU2fdH0-68cyiGKhXDD3_j8EtcGArnjI28FnmS4ACRwsHxXyQVot33KgGY4S30GqfcsHc5yfUH8WdXz7U68u0d4w5JPHcyQLUVHKjqRfs-KbILOTFZ3r-uk4YImGrG4muvqj-AuKTI6ezFqGuBULG0Ds3aCHFIre1pmXAqBDqmndXRwJ6xMpCxQHxEd855YUQe7CuRZWcCRxxNAYpi0gL4k57CwHaFVTsaQBxhW-I5Vh8YZPaMgG7MJhtppz-ITrGQVPkguxtrUkB2BVizMqDC_xyPGIA9vxs6PD5e-Qq6cgJuSeRYCK9NzIN9OzYUadl0nv5THFGIEO8Q_Rfkvh9rIeDGouwkMAVchR3I4difW-8EHvxn3CwLfrOZIGo3efalXcEU45X6LcSelODw0eyRiMiFAwV7FxCzdN3sPFSO4jwdOJM0T-EANAZrbNaU61b0scgJrPQkeUCKjRkCdd1bdTFEs959_yzg0HWLKCrsG0EV2EjVBIexvOVjI4sXUiKMlPwI3C_a8H1UknnrPIrHbS0oyDdQ0epmaHuHlMr1LrqJOdKvQNoAp0lx80ksyP46-xXcyzW84JeSOYaaRne8s6qkNAQAe1IpAs6YXE4wXq5TjREph-HENukkTlk7AJq0R2e5jMpQilJepJJWI5gHkhObxEwvKem5R9vGC8lGhIZJ7RfaEv6R6nTypkcOzIYPGhhTDgVHVWCUGssECrlP878Kb-YPX2TScr8xoofRsou1Wqnmc0nfFjWUcjK06rKxDtpmjfKh5tWjnVHTefulIcTzmzgC-3mfJCdPHj7cw9dzOSl023lfEIO7lCqmk0QlVw88gKg9W37L9kuS-GoJfgLqfHjJl5NqdLEtX2L75ZXHqvyoc1n3UBLuXPU4nz1-dkMI_zojOgGRm9aksOVlHvtXfwdV31aL4GqqyVhNnhUaP1Yl4_EkdcxDBRHKH6ooTYylJsi4o3dTpnwcXy6KP4atSWDy1lhVLFMJwGVWbTwJgrLDtcnDvjFXIJ4mN3JDpLMG95A2cRhysTAPtXHTrjxpOQCYMt-GU
      tokens:
        - kind: next
          row_index: 4
          token: BMrl1yVtzBOIy3o6BZdRZbN7xDgOSZuU0jeg2aTHJVgSPxkqS7LpD31SUHSWphQHKWaY6-W3MEE38pGmZX1JJEoj3RUc6wcBWc8g_BFlR_-ZAta8CKpy1Vc3PoUEhv1xRE0M_2MogslK0u5YrYxRYft05ONVP3WWOkDJ38BpFsqkv5Ds9tA5lBLBdfFucP98tjflC69beEyaVZcuaOdU4hurfulr0WwLEOe4qjX4UdWDbpZvw0HLNas-2Y-W54Cv-w
        - kind: bookmark
          row_index: 240
          token: BMrlEPZwlLgU03bn0s8WawanDLrT1z16X2L-JzLRCPkj4tuqjAcPNRu-FNok_0JMtA8WloMl6o6sMlS3AvmSpBTAxE4rRMTjw8SJTxkZKt5ZL-tGBJTEETinFJCVrUKsyAUycZkQRhLhDhBn0cNEFvGdE1nI4a2xaRW-4wkUzNlBPGbCwlVppkVym98wZQ0RkN-Khdua_zQEFVPE7U1_Y4Dx1DWLcaXPU7_SsViQNK6EIe8sJLTpRyJFGFwfsJ7AYAeH0SFKPBbsSTFuf4UU9qG9KOb2U1Pd96o_5jjK-uOGWV0JIF-NOy8LpOELegEQzp__p03bJ5ZGbQ7F2Yv09wI-agb4T7Mr6_vzSlFl1VA3kzMz9nHKNr1K1HO2_YFB5PSuBJSZm2zamEn9GIJneYFG-u4mscAIYw-LRgjxYFOWaWfXwGHgmOr57b7s5vN4sc1gz1X0az-7_1r2qqIrhTZJfVbrR4qMRoM6MA
        - kind: next
          row_index: 500
          token: BMrly-zTUFdfizgGdE4xYyCsg4JmIA2ERW36XWu-28oS6TND1wRFRt-B6wmfOHPb8vdsi53BFlHBFMowW1vFdEgdaWpoccy94-UvDx0yh_eE1QpfBwhI3CDOI7wVUTmGMcs02dT_ZahOMErxo1oyJZASe4S1vafHOTEhaOHUlu6Gzw5k7pTJpHbU2rjxEXaOHrRC_zioTEiDMZkXQjXK5NjuYY8VjpHy-NwZaeB9pLeAK9HzYgaNBFMtBMMh9mraoLCZDyV1qvGUO242jGgXHJkfdoIaVM2oMNTkJNQswdokFBfRJBNnm0sdmZXjsQ
    - query: otter
      order: oldest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: GUt-YMQCpOjxTrXHPtTAysRh2c5AG9LMDp3JmNJ4XIjFDvcnDtrLJgTwWbGVJwFMVLlhy1WDtS4aKPy6cXnwTp3d4osilJYyoT6oKHRHDBcxkd_El41YaPhUNnVhqyGqL41aV3wdXfvtlHOVks9aRmgGjOzoI_kM-dz14nPUuXBL3U1nocvyHqZX752LtXLEqd5NJlHjqfgLJfGoS-kuL9379WKg8gw8lV0QmkCq7lIOfE3l02SlzO9dcwj7PHCdfJ3mC-zgzmcTlIfuTeVHjntWh5fKmjtpxDrK06jKUcjWfF0nmcqn1WouRsofxor8Sc2TPX-YKb78P8rlECssUGWCHVgVTDhhPGIYOzkcypnTR6v6aERfJ7IZGh8lGC9v5RemvKEwbxhOHk5gWIJJeplJQiMp5j2e0RJq7AlkkTukEN-HphRETjq5wXE4YXs6pA1IAeAQkN6q8sneaRYaSOJe84zWcyxX6-P4sy0kx80lApNovQdKJOrq1LMrHlHumaepQ0DdoyS0HbIrrPnnUkH1a8C_I3PwMliKXU4sjIOVxvIeVBEjV20EsGCrLKHWg0yz9_95EsTFbdd1CdRkKjUCkePQJrcg0s1bU6NarbAZAN-E0TJMdOjwO4FSsPN3zdxC7FwVFAMiRieyw0ODelcS6L5XU4cElXfa3eGoZIrOLfCwn3vxEH-8fWdiI4R3chAVkMuwGoeDrIh9kvRfQ_O8IEFGTHv50ndlUazY9OINNzK9YCeRuSgJ6cQqe-D56Pxs9vIAPGxyC_qDzMVi2BkBrUxtguPkQVrGITz-pphtMJG7MgPaYZh85V-IhWBxaQTsFVHaCw574kgLi0YpNAxxCRWcRZCue7UQ5Y85EdHxxQpCxMJ6RwdXmnDqqBXApme1IrHFaCs30DLGBUGuFqezI6KTAuj-vqmuG4GrIm4Yukr-Z3TFLObI-KfsqRKjVHLUyQHcJPw5d4u0687UXzWdH8fU5yHccsqf0GS3Y4gG3Kt3VoyQxXsHRwACS4nm8FI2njArcGEtj83_DDhXGKyi8c-6H0fdU2nxYg0qyiWl1ujDC-Nz_iF4w3lQvHRLDoabczxR6BrQjiIdqXwXdVrP0eYT1RxyIsAft7gEZRa-zdVH_E_RO2CGy1f0iG2pJ2I1yqY0nuFe_fr_Af2mLSEqObiK4097AAdGNNEGwtK0zTyrGz
      tokens:
        - kind: next
          row_index: 4
          token: BMrlsQeQZGOaySJSr4QZAKVsO30EfiJNaGEWPBGTrx2i6P_AZVv2QmvjR3aFfaI-N6zGgVvkkOizEbMk-hH8J-muJhWEAUAqphRlvurOFrF84bFx45d_6cxrZCoDdk5b_nPc6CifTfZ7yFfgjLOZ2iO0pgNZ1YIsm6N3dXxRy1RLcADgITQXYEbUzUHLFZYyXqYRJPyeR3xT4bMfMhh1psK-89wV4SIbkvShHRvalxd3b4FpEb5hnf-2OKrk4w
        - kind: bookmark
          row_index: 240
          token: BMrlyuKJ3wGfUNSqPOoQPoVvhr6La4soU7keMWyy-ssDA9WqCN6tg-sIcqGk9g9oa3eLp2nYZ3XTj6S0sAIFRwH_c-rNXdydrOGp3kKPJAlVbNTbcfgww4qUO9MwaAeTFCkCI1nqqhXjvghn8UCfYSaZNeDr151MFaxloO-VFPcq9PNSOWCh7lBSt-q-dTFBByyMOHQM0ltfoJI9jwWfVi1a6ChJqop1V1ITobRNNU-tSSxMXe8kaUot5agr_bNrjX-0r5hW-3kxkUO15zGv3QrfnP26pO2kOrqVJ8dJGhIoJwAHECEdyfZey88UI81g4_Gz_UFiCuw9bMBWBTcUTBJGRHS5wFrZ9DNBDZcEHL3kmHuKZWilK-ecWnzakLRRYG4T7ZOJkV3wZGkx8XrqY9tDHfCnMbEaWxezvamzMJeLg4tYJ0qXsmd9xnlAz3a5MZePD0tj7lhTh5Tpld_CSzgl_t7UTgqvJIXEnJHYkXIVtR84EosFgjyvIfdbccu99R00HHWBZ6TXHeMQL1k
        - kind: next
          row_index: 500
          token: BMrlFdbBiuaOIHSpSs6XMS9XZLKGTXDHZfiP0g-iJWlxmS8xETDXpjL-Uv1lfDWjUkVVgBX5sLFcxrOvL3nkv6lhatZHMvWZiB7jTYRC5s0pO9J22Lc1aQOcvOLSSUTkGhL0rmPTskIRPY8OerbnZDuRZXbFtjTNWZ_UVyf7PcS-S1yhkgJ13Aoo7E27VV5Co_xhDWFx570WWX9XjmeeL44WKWE4kNnoe_BwlFjSCVNbGzj6KxTP5-QZ0_4JmRVQuLWEMx_Us6IWu559p5-VXEanfCjUYglXLV2fvg1h32hHBL5GhyaadMc6mZgA
    - query: zebra
      order: interleave
      sources: [ordered-fixed]
      rows: sipu--cF6yEoWIVPvS
      tokens:
        - kind: next
          row_index: 2
          token: BMrlRLKuZ-On7OAC0pyHLPFCOBBo5VqoKW2CvofCHAc60cEAgaligd4sNnUrsaM4iMiaRzBBufBIOgK0l34vfKlOecop1X32pCBds6a0ux4MRLx_F5Ci9MskrdxkmfE4J4z2yPZD60exFUac7l2QoYMIgHuTE_INSyh9lTgZyRNUsONOBhJa
        - kind: bookmark
          row_index: 3
          token: BMrl_aBwQ6uY6UtXMfr0vMX7HSMBj59YxZKIUERUFXkIVReFZsTZDG0RkgKMWwlGGlga6gibHMYL06kgKIiRbOgPvcNyg51DTMjEZLvwqWUIjTOplVkTt97IMDQX34d7oEifhygqT7KW-WcsgQ8sKfpmpRtiXnOIyyz5BQuJCWPSsbEMywCwIOfaUFaz25o2evVA_XT4AORhEhAwmV4Lmo3bff_rvTm7cX1SOgHnexTBnEq1sLaYQ6hsXuh9IULt1qEigSNf9rqYydnOxHgrF3I_9GoFOnvfoq2ZZyqiP-X_TJ5pzEF862sYptMKns09UirHki1dext6tvkc0_0Oq_Q
        - kind: next
          row_index: 7
          token: BMrlriGIXt6xRX3yoUV0QDJUHWQ1EuWhH_iAeSTEX1H1ysAnVa8Z1NMqb1GMgzVcnS_S5OBNU_TXoUV6hvxS1vVKeah2-MyZ7CcJV19BhaIlYyd8z6lU_sWouu2jLKybDNsW0NMwMRIgkIfgUKslVrZg
    - query: zebra
      order: interleave
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: tzPQzIdkvFsi_PCQJK_rFq00s3YHsU_Ww66QnUEJC4zBuxFNpu--cF6yEoWIVPvS
      tokens:
        - kind: next
          row_index: 4
          token: BMrlKV0ZKol0zzVBcQqJgDY5EirM6YkGLD6q1SpMrEhFx0wQZew_t77lMYchT61O_cSG7Ea2J5eCRhoLN_ld9kApvjjAEUDW5YQi6tRBgXS8-KxLHu4sVVApz6jaYtpjg2xAxMdxahU1VTfkIjqDh3ahWn5e4tajjbe_2E7t5ErfY9Txhbzur7tmgOrZW7Y1AMEz8JhwawkPrT6wrwQshq2vz3VxoStQ3IK3bZULXL2vKGS81bUn9NcMbngCZ_BKfeqqJ5xXcZKjnxyYk0JG-NJrRG2t3zp7Lg1tXGJhGr0
        - kind: bookmark
          row_index: 12
          token: BMrlVpAZWkcjDs1IGIAyp9EN_4L0uHGxgMF9n4ZmAFIVFEDIY0cBdpRFQKXmjtuGJA8ezx1vRHyRxM5_x7exwJL4GiPNg5nlGlooa4QQ0-mJQye8BUgtbgUu8TOCjW9iOAb_0xi7Xb0nY_z4eCAQaIfVdOgezCV4sGIQSL9pcHUC1Q5BrZq6ZYodW2pSMghswGb96FilmUPAtZChnuGk0bvT3OYMmqht5wD8ZHXhMpYXpQw459o8EpPZlZ3BGuD4YLy2VO6ZBXdHgE6v90GYafzVR25n_hjRuGodYe-JMN1lORgLPJ20lxL4gDmSO_RgWxsp-dwB7HUU-9pw86d8a6Sx9V0k9pLdBl3ndFGyug0lcjmBRQesD6fKKSH67kqxkveyqiSnymK0wlrXQfGKdNPTHHOOFZvwjCQq-edPc9oHt2898hBQaN7B05ycTHo3AmKB86THNUqd060jf9elMbhf
        - kind: next
          row_index: 26
          token: BMrlfqU6eMKde39NaMCRcM2W066EprYiaxA3l4kdGULCzHUK_TAqgkszoV4Nkp_8NeSZef20kzZp3CRqmc3EPxLgPHsYDHcxju6SwPJf3ksBnpquEysTblFM3lcjW6j9lxCSf8OAobnsvF8doS_7AD1mYawOWfxArG8Jh5rgQKIRfa6NN1DNZ-M2mKloXwN-sYbbq-VFjVyS5O77muMLNlXQ0w
    - query: zebra
      order: newest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: EJvSnU6Qw6_WFNsUYHVPWIuxEos3zB6y00FqcFC4--JKCQ_PpuvFdk_rPQtzzIsi
      tokens:
        - kind: next
          row_index: 4
          token: BMrloTrQmWAq8NYAQNRyWXLwIpUP0sGpsTCNghVhg-3cQ8ckVdKSW89WuWQ2MS7_mehQ-hg_YbdhsaPsDWdoQkSkylD7HHmWvWjrv19gBGuGgjsmAxmBPlDNF_kX6oi95dWWUezzqnIwnNhQsrEpTmCpQLcallE5uvcIscE4jA81faejMqB3vPZtnQ3_jj6fJDp0JxB1bP3FtuUjag604zVv7WkBPDa8EJis0JnuE3Uhepn_8dk11mNVyHH0QU5jSMRs6hLKyUs0SaLPnqXMFPynjnSLCk5VucJ5iF43H0E_p2HXClMDVHop_JSEW8L9AswNWYzmljl-nq4IlEgsMXw
        - kind: bookmark
          row_index: 12
          token: BMrl-AvR9l_M33jhFC7o2iVpPdt8JzPv6AAcPWGUI2tSyulkvhOv_538AA6lRPUwFH4ePqNsyknjuy9FGFw_zZnCoXw_RqX-sbMLj5mo2e-tYSSJP3WxSqtQay46-5rb7FRLDJAVtBIZGcQvzS7po3r7Hx3pfsbeyLD_5xteeruc9A-Ja4l48k7DWtTot7TBDRp3vEWCQgGdi7F8osOUief-Np0lIOZNoiTH0GxBH0iVNBiicDJyo5nZ1_-cda4kfKPmK3WvwPLL9szplATKI_MKV30cOuAdl_dRu9yYBdWTvBkylI-HoDvFGoluiYnF50DfcF0MAKBQoZtw7_NBsmS_oN54fLeiCKIYr3lQC_uSAfg2e4DLb2b97WhLGl_T0FPwK1pIcSjHOeqAwmbNbiet3Fc1ku4C9iDbgI01Jod4aX9hffwj17-CqtjOozVClRCkonXkTcSQgWSepC9DAMCsnLmWFK-GDNp4YNmW1kFFXtFcXn9_vKy_qTYb_PH-HIszVWNnrwwgKi-0KTqMSRhXrxubLXt3QJcgQci6W9T386Ke0s84NPtRpi35TOG5Musv1W4PVlTf_EqX
        - kind: next
          row_index: 26
          token: BMrl45lJFnGCkyOBFdr2sm0qdJZjoiiGMbHGOUTeLnHRX3vyDBbfWmbVtqYP0oTpGx7Oq2lgMOF_NF8qxrY5bFqrScquoZ8_997HTT9pgpZ8lSzG_ZWrQRWC5GS43W53986ud4qHx-Gvb3xJb4G_0Bg9ADUYVTJhxmz07hh8tw32x8wuIUbbYv4Er_J8E1D6dlnh6HUrBFCTFZ7ouLYhRHgJyQVdwEOxirx11H2GgfrcqKHoCTQgjGL_qi9WnlGZRkRXzblGwhJ0lSd5sJy9AiCxrc6RXYwKvL-ZXp6_4O0bNWF4dpPfonXO1QXnaa3pygXhIZPVcTUOTe5Kg-3uBR4bEVLqs1rPhRHGI5K9M0_KdY8wVw
    - query: zebra
      order: oldest
      sources: [ordered, ordered-offset, ordered-fixed]
      rows: sizItzPQ_rdkvFpu_PCQJK--C4cFFq006yzBs3EouxWIVPYHsUFN_Ww66QnUvSEJ
      tokens:
        - kind: next
          row_index: 4
          token: BMrlUp5Eir1VGsg196-ONhMG4GmqtpG90iDddgHa02DkfdF7J7oN1CX-0jErOqMfEiIjGHoJa8UPuj2btP3vc5brfKe6umkf-Vr1j5xpuQf49dk2qTs7lqreOkKRwDIg_OmjeCrzpMADdxAhx4OJbFayBaw4hQ2mvzanH4reokw2g-UNatJapDmPLjGc476czs2Kz55HKIKjPi-G3ubQfbcLnBqhAj3E3IEVO5UC3L36HBo7Mq54SecaHbWzQfgEpK8N5M4yVMycsphtP0X4-QwFmI784fs6l6cw4FJuqX3eIs6Svn86lCNImP7WZU5V2yZONBBcp9cNNIHdwZ-pIf_KQLv9SRCXbR4KIndM0NDzB7Q0
        - kind: bookmark
          row_index: 12
          token: BMrl-tJ2sw6ZrnKE28Ha2vVr6BG6O5_aM8pOnzcWvCiWSYIvnwz8eY9nL_HjZIWlyQjTHAgSJbc3Hq8EIXYgkPHGq1y0NIuVAILY1-KBw9d2g2AE_bHBhi0_FY613gor_PqLkHXnbyMHe_OXclodS4TiJTuHPbUtJp1GJ3yyYaqZwKxjJQJm3ifONlDKZOww6PnCxFPdhFC4c0OqSFTMYJdI7AovE-FLFvrMFbiYMpvA2uH9chJXBpcNR-J4WGyelqe2PY-k-l3FXRPmaUZZAwa04DObZfT9cQZk-cjVxp2WpPBj98fR2i2Ev8DXxo1xHxmjHQSBkhds05prCuq_AzheexcLGjsHCkvqTkPBg3cbbyQNDGfDPTVAXYK5agt3r19ArVkRx9vnhyDl0g2ZeRUHt9dGWpGbEOberNwmhQrC0BzNx6JPKbWoY43qaBe_HA_aG-UtF3LAXVNUPc-qVWDyGuntPOhYQ1EBNfiZ4BY-ZZpi2W76NS6z5_M5j4l2lxoUSUDyrIiSDVOdbgZ6oAgLdXypRYWtDRaelT1sdwzCWjV29qBoLjASyJwMBuOvqA3zhHo_L2rK1cdp7IYngfJafosOfh1ndxEtjHP-e1-LlrfJJNQOEI6r3qP-uGgtynHK
        - kind: next
          row_index: 26
          token: BMrld5Ud4LrwfMr8Euo9KMIOZUue0xIIHFLrGje25MFA89b8i81wbZ4vBfERpkhjjr_8_rW1tSnJZFt5iX0hwMD6s2fNGmRktQPTS3_m457Mofxa5VGQ5FLE0U3e_ReR2wm-AG0s-QFk2h7MfqrdwoGeHgv91dGwo45XNQXVKOvhKRor5Mnl3mkTggFm7M7t0QlBAy5cFa-_shpZXVB-rtuTgL9Hlr6ATuRVHt8-7qzSdVYjvE4EI6QTp_ZNXZswV2gmAAldCtVA1jZrQEr4v0qbsFqrBPbqB_xDK4fTnV9F5I3ci7YslaAlMlCIfECp2fB3EJzwqW6yu2xZ0jPgF2Q
    - query: custodian:carol
      order: oldest
      sources: [ordered-by-time]
      rows: iONnuMd_AuDRTA-ssQjcYOcvUNeaxcxtagVIGMjQLyjLr7c4fsbhy51kJQqI0sxWLqpBwsRaAikV0tgkw5DbXUl2Ipr33cxqoWJFBDz3tO3shY_0zY1Uyw3bSLUNDTt51sRSZO5Tpnr20lDkxDB1r1dAU7DktRLaQxMSBpIpfQ4B4nUf8ZhbALPa3v5Q4nCoZJTFtcTZSrgWs9_sfjWyu9tlcqIIaz45m8oFX6eCaKU1-Sb-zbLqU4jLJ9gw8SWbNytOO_U38DjQsQk1Lcl_FlpzBxv3Pl-9HcgM8E9L-dgqtrd-593vWW2meOu81r_x1Q-VSNO4breeFHxYyeiE7Rx14hX_
      tokens:
        - kind: next
          row_index: 4
          token: BMrlG7xs0mvFIjKMUitaezM_CkjdTURtF7brOE9w1RmAT2DUX-5ODY2C-SoeTV5nzjSU6NnKLBZSMLzv0vwLqHRcONM6TLAuIjR3u_XVDpV7g5eq7ToFfq_Dkd1NQF8VoOLPEOWub3rcEZzhWDexZ50
        - kind: bookmark
          row_index: 69
          token: BMrln4otw5N52Z3Mbu3w_LOdFYVRIw8U2THXDnr_JTiaZAZDpNIMM-W0Dhke_2gO9Z4cWvkPrjfyY9VlMrv4hqv7lv9hnwSR4K3YNNH5Mjnhpro49igjwrRt6NM9wSlSOOK-13XFOMD6c4S-mhkrjUg25XdZSOq3aHcrNyKqMz3AT7EednYQ_0c
        - kind: next
          row_index: 145
          token: BMrlljiFyIUHzC1rklAjGImHAHMygxCRh-wRrW8iD0Bl9jTZrs_UQ8MF8knjbdbxdj3KPaKG-2e-r-1BKKyLAXmrZwKEuuO9P3scaN88RVZVoAyyVWDB65hwNDOyGBKm4qZ7ivjrfvgl9d7WNbJkQOFxeSMr4Z2N5i-jSHybeIE3WQu48yxNnhQ
    - query: custodian:carol
      order: interleave
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: iOPZ1sNnuMd_AuDRTA-ssQjcYO3Z_URDvuVDZobmNy3WTEee__VvLPJE_Rj2BJIqUycvUNeaxcxtagVIGMjQLyMYdLOrKGq4FDtAeNOlSGDDYeM1kl0Je7J6Rw0dZdjLr7c4fsbhy51kJQqI0s4aIKXqSH-3UUdRIxJcr0igLdeFLV5NCUF1Nji0xIxWLqpBwsRaAikV0tgkw5snC0AcXtxDvekOA8cVPQJzLBlVhU8pdqPAVWYTATDbXUl2Ipr33cxqoWJFBDSUGigEKgPSpEjhyxFTWLQ-INzXayJKSrHNKVWGLez3tO3shY_0zY1Uyw3bSLaP0fYQ37BI9tluTnnsJ0dpPpgZDsmjwwJm_PfssiUNDTt51sRSZO5Tpnr20laI1sCUIWx1bSndeyrUEywsc-gy9EOrPHkih6uR42DkxDB1r1dAU7DktRLaQxY5R7KaDQA259d-AyHYXscPiPaUxwQSPnqug1ciD0MSBpIpfQ4B4nUf8ZhbALVIGnTYTp38f-fJAWrPBasZafc8L_x1fIOAFrMellPa3v5Q4nCoZJTFtcTZSrOvI0FSMmHJKpQSE8P34_N9lPinjfQCA3golnyYePgWs9_sfjWyu9tlcqIIazAgdJfpXOH4R4Jf2blb5DWk1z5Sioz3fX50JY6Jts45m8oFX6eCaKU1-Sb-zbjcaBQd2wJbu5oQYZSBtH40K6W0WS2mXKe9BaWEv_LqU4jLJ9gw8SWbNytOO_4aiUFFsigXnLaqqJuXmsoKJ2AxAMWRv0fF5RQPjjU38DjQsQk1Lcl_FlpzBxEHMhJUy11axMaPqkTSK61SO4ZqrREYqo9plLe65jv3Pl-9HcgM8E9L-dgqtrDeOrK7SNGjf53B23JoFa8FUGNEY2el1tLX3X5Kkfd-593vWW2meOu81r_x1Q6G_vMkhh4GMKF3ZdQ4C0E3SO6SQD2vrmy-r8JXlt-VSNO4breeFHxYyeiE7RC1dlGt9wZqCfRyUz9ME2MWkXh-3IIuY8x14hX_KheDGyuj3FFOZb5cI5VD48igU3XYrgKgLszdH9CAez-bQIQVKPRfG_CRa_P06KzBpeAfc9mRS8IqSjTIGLNknYZzPQcL6YGaUj8P6vEZwa6Q67Rp-rmn22x-T-aGPiS2mqx4_hjJaYfNPrzN7sM1BNEO8qiF_ZUJVlgdz7Wm3GJ4tyDOqdkYdLYQSUtD4Jv_XrE3gvl0SKkQR0235anl4N6vajvunTQvoXFkCbXrfuoVlMKDSifOc7Q0kYzhmHLHwSxDnUQ3dZ0-mwcVnyf_Py2vZb5bRxM-nubPgJiWcr7x4RDmLL1zN4yXDP9434kQI0A5ityoMbDBaruokbb3geR5SCsMqUWTUvXCU4eWaTZSiaFM97Hk83g--HpWWXWrzfnGTZRWV9hBgjTW6b0xay4VO7ZJCz2JEbLIRDfBDrw56ifDo-9836rm_2r27CKXVtHzGDmzRYZy-XYYxf5ZAH3qlWP6SY4-awCIc6vx9-3XLso-B4ZNfIcvDBbI-JkCR_CzreQywmO8nGnx5y2vCn-n_4dHB8V9P8IeOpE6OSpaUdBCg5Qc-KxOPbAaJJVKxH-Yeh7d3qUtZRqARIS9K46sfKTO2DrYWM55ZPTMuHBoUdZukYjRgLBfxNOeGN-doPSunK_Ds0SnbMVWUw5EGiAS6bnWQN_MJTpjJvQofu8kv7OKs0t8gkU3
      tokens:
        - kind: next
          row_index: 4
          token: BMrljXljKZ3D7ZIfhmnAOmkaNIL1fN1iZLuMnG_ScsXbwVjvBJRdl-b7XtUq55IkpVn0GzjpvsxSdfsPJ-5G3sU20NwgI8l2VpkWae7X-PruYVuaJBL4eJBWCpZjrAliiz0ctoD7qvTvkGbI8mEUsv1ZdLUY5EmTbySqoyha20YqHlnzBC4m8Y3Mw-pdWlVKGpPR5FdBLcQ1ndNo_jHdgqTPesXcvsdWwVL_NYRBMsOGsg
        - kind: bookmark
          row_index: 344
          token: BMrlvBnJGNlsbqJOPDaF2u4WbfKdvVPkJ-o9Y669Np-4kT30eemzuDJmuc5ywIKKwEL5s7o8qe7DunJxD-e_hhMWXGgjayMbqNn1oFW9ovf5XtxBLrszKFuvtMHircm4GDHh9AbosQRVdil2nxTYzVvFxnZjPx2ZK1RtgdrDyECGGpG-B-98wxQq1DyeMmst1gsONavSHHFHDSw-E6Z47FzOfFuA9izUU4Y-hSCM2YsD953CqwHC63bYKSPAXtdULAIy0mAgLq3uYLfvjnu2MOmJQJUKVr6CL2dnxEwvS7U5TFJEz4g6jWv5iZdlLmv5BlbB1G5xbu-OkDjNGe0wX4uaAsYVWFBrww
        - kind: next
          row_index: 716
          token: BMrlkV_fP01YduMIUnAVQJVvB5Cots1nXlrUIyYJNCKg-IdcZ-HmDcsgTzZfOoXeOkXFKKuSEaYlgo-LaV5fv4LBlDPgzyrwHYDVaaHrfjzKTG6lIMZKJ2cyWx-56u8hfmYlSjReVqw50_-JzIkXC-lwWTJIaiTA4jy3PQV8Y9rh6vzPPjNOSa9X3Yrgovm2nJVHmVs5VMMJr0tvr9vY4EwIPVV5pgfURcLONrgoMGwzt2_cUj3nGILtjq2C0N-JinH6gJAtjkFc3Dw
    - query: custodian:carol
      order: newest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: U3gkt8s0OKv7X_4hx18kfuQoJvCfpj7RiEyexYFHJTZq_MQNnW6beebrAS9wGtGi5EUwO4VWbMSNSns0_D-VnK1QSudl_xC1C0Q4ZdoP-dGNOexN1rF3BfgLjRMK4GkYu8ZuhhMkUdBouHTMeO2mWW_v6GZP55WMrY2DTOfKFaJo6s3v59d-trgq-d23K43BS9RIqA9L8EZRUtf53qGj7dSNK7eh-YxHVKJJAaPbOrxO-KgMHc-9Qcg5DeBCUdpaOSE6K6OpTSIePlP8v3V9BxqkB8dHaP_4xM-nCn2v5ynxnGpzFll_LcO8wmk11aQyy1sQJUreCzMhR_jQEHmskC-JbIDBcvfIZNB4o-8DU3Ls3X9-O_vxc6uXqJCIaqnLgXawsi4-SYP6lW3qAH5ZFFiUxfYY-XZyRYmzGDtONyWbHz4aVtKX8S7Cr2tHSBYZ_2rmoQgw3698J9o-fDu5jL6iw5U4LqDrJbfBRD2wLIEbQdaBzbb-jc2JCzZJO74Vay0x-S6bTWgjU1hBV9RWTZnGzf5DWrlb2bWXpW-HJfaKeCX6oFm8g-R44583Hk97H4azXOFMiafpZSaTIIeWU4dJXCUvWTqUAgsMSCR5gecqtlb3u9kb4_uoP3arE8WyQSfjDBMbKpyoitA5I0kQ34HJ94DPyXN41zLL_ss9gWSrDm4R7xTZcrtciWMmFSTFgJbPnuM-I0RxOv5bZb2vBaPyrPZJCof_4n5QnycVmwAW0-dZQ3nUxDwS3vfJPaLHmHzhkYQ0c7fOSiKDlMoVfuXrCbFkoXALhb8ZUf4nQv4BnTf-vufQaj6v4NnlIpBpMS5a23QxR038kQSKl0TpgvTYGnE3XrVIv_4JXstDLatRDkSUYQU7HYdLkYqdDOtyJ43GWmz7Ayd-gddA59VlUJ_ZiFA28qEOBNM1DQKa7szNR7PrfNaYjJr1B1xD_hx4Y5mqS2PiaGT-x-22mn-rDkRpEy670l6Qr2rUwaeyndEZ6vpn5TZORSbS1s8PUjGat5DTx1IW6YcLCUUNSLPQZznYNkGLTI1sSjIqS8mRc93bAfpezB6KP0a_CRG_RfKPaIywQVQI1U-bJ0ezCAH9zdLsKgrgXYU3igzY_048nsVDTnlu9thYBII55cZbFO373FujGyeD3stOKhY8YQ0fIu3Ih-kXMWE29MUzRyltJXz3BDr8JFaPy-oWrmWL2vQD6SSOxqE3kf5K3XFTLX1telY2NEyxUG3cr38F5jIpjhe6l2lL9pqopEXUEYPSrRZqDbO4Kg1SjjQPgEw5Gi5RSUfFPQcVv0WRAMgkAxJ20toKv_WEA8kOBae9kVXKAi2mRaveWSW0K640ts6JxDJY50fXz3iowspB5S1zWkLqXtePxWyYAc0slnqIJQgoA3C0snQCjfinlPN91ky5r0llMeJcFrbhIxdRfsc4r7jLUU-3OAfIx1SHXqIKL_c8LyjQ4aGMafsZVIagSGOlD0cieNg1quPntAQSxwaUxtiPcP42uRh6FDkiq4KGPHOrOr9EdLgyc-wssiMYfs_PJmwwmjxcDsgZPpeaUNdpcvLeWGYOKVHNSrJKTE3WayzXINQ-ATNybmjcsQ-sTAYTVWPAdq8phUDRlVLBJzxIi0NjF1ZoCU5NAuLVd_VDeFLdvuigZd0duMRwJ6e70JRDkl_UM1YeDD3ZUyIqPZNnBJj2_RJELPVv__ee1siO
      tokens:
        - kind: next
          row_index: 4
          token: BMrlxIXlxuQ1lBmMRiXF2K7dgdBtuatf7bVRIuME_DTjj-dcO4mvud6BmlIMysYrZRX-WfF2neplAzZ4Z9FfFT1IfP0lu0uw3m9M5AvHqD798ghddNlYwtBoLCPiiEfobb0d6S1PFCE5hCUpecuWyzmxjeip4L_SxD6YqCJ9gNdmwAGY-Tt7f1WGJYvha-EYJtzVXJFkVARhmmluOkVo-ByEEnc
        - kind: bookmark
          row_index: 344
          token: BMrlnNF0RQqVPICNL8CuHb5xBCDDCXr7-IOG399Ir2Z4GcrS9wmTDETX4dLSi07uXTIFGhvcnuoXrHHJmEXqBYeasn4iakZc2mBiV8dAiogdG3HeDR8Us_q4-PuGwe70e-jxzdFUTeYvqesQ8V0z79l3NaYDL0KnghkL1yIh4-71aTYM57g29WLpp5nCJ0nB35iPhkZGNvK31UKGKujNeuWL5DHWs-EAGXQ07q3Bbpui3BuLXccEXJ-g_k2uxl3uE5ZdfR2ZXKhGwZATrbTCFLQh-XHq3h0VF-LCowk6BhLCY2Topc0DVcv5kOWRuEtGbIBNAuM
        - kind: next
          row_index: 716
          token: BMrlM4LEQYm2sxPfcBU5QP_uQQRM4AhepZ_89p5xOWi9DHYryLPUtYlAKs-iMngk-M5RxcCjEhd4zmEmoWE_6qJkNqXlBbwRdKsbo2-urrSyEHIi3WpQGxeCiQ7b4TkMZszmv6YTL6Lz3m-RBDsU91vpK3-dP0ZlbIlNz9QE3HJLHL7VpHG4zDezEJ3Zbz9EoiDpilRsOomscR4vZUKOYYhDLB16TbLlnPoUkv1t53xVqQBbFJxEEet-6prmEcDI6CyV3Me8BQ4iq3SedXb9vapGv4Yr6sMezWyk3gJvf1v6B0ZkIif6A4spFlAzhnqdpGr3on8
    - query: custodian:carol
      order: oldest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: iO1see__VvLPJE_Rj2BJNnPZIqUy3ZDDYeM1_UklRD0Je7J6RwuM0dZdigvuLdeFVDd_LVAu5NCUZoF1Nji0xIJzLBlVDRhU8pdqPAVWYTTA-ssQjcbmNyATQ-INzXay3WTEJKSrHNKVYOWGLecvdpUNeaPpgZDsxcmjwwJm_PfsMYsiwsc-gydL9EOrOrPHKGq4kiFDh6uR42cPiPxtaUxwQStAPnqug1eNciD0OlSGagVIsZafGM4ajQLyc8L_IKXqSHx1fIOA-3UUjLr7c4fsdRIxbhFrJcMellr0y51kN9lPinjfQCsnC0A3goJQqIln0sAcyYxWePXtLqWk1z5SpBwsioz3fX50JYxD6Jts40K6W0WSveRa2mAiXKkVe9BakOA8WEv_oK0tJ2AxgkAMWRv0cVPQfFSU5RGiw5gEQPjj1SKgO4DbZqrRPSEYXUpEqo9plLl2e6jhIp5j8Fr33cUGyxNEY2el1tLXFT3X5KkfE3xqSO6SQD2vWLrmoWy-aPJFr8BDz3JXltRyUz9ME2MWkXh-3IIu0fYQY8KhtO3seDGyuj3F37FOZb5cI5BIhY9tluTnVDns48_0zYigU3XYrgKgLszdH9CAezJ0-b1UQIQVywaIKPRfG_CRa_P06KzBpeAf3bc9mRS8IqSj1sTIGLNknYZzPQSLUNCUcL6YIWx1DTt5GaUj8P1sbSRSZO5Tpn6vEZndeywarUr26Q0l67EyRpDk-rmn22x-T-aGPiS2mqY5x4_hxDB1r1jJaYfNPrR7zN7sKaDQM1BNEO8qA2iF_ZUJVl59dAgdd-Ayz7Wm3GJ4tyDOqdkYdLHYU7YQSUDktRLatDXs4Jv_VIXrE3GnTYgvTpl0SKkQ38R0Qx235aMSBpIpnl4N6vajfQvuf-nT4BQv4nUf8ZhbALoXFkCbXrfuoVlMKDSifOc7Q0kYzhmHLHPafJ3vwSxDnUQ3dZ0-AWmwcVny5Q4nf_CoZJrPPyBa2vZb5bOvRxI0M-nubPgJTFFSMmiWtccrTZ7x4RDmSrgWs9_sLL1zN4yXDP94HJ34kQI0A5ityoKpMbDBfjQSWyE8arP3uo4_kbu9b3tlcqgeR5SCsMAgqUWTUvXCdJU4eWIIaTZSfpiaFMXOazH497Hk8345R4g-m8oFX6eCaKJf-HpWWX2blbWr5DzfnGTZRWV9hBU1gjTW6b-S0xay4VO7ZJCz2Jjcb-zbaBQdEbLI2wRDfBJbDrLqU4w56ijLu5fDo-J99836gwoQrm_2YZSBtHr27C8SKXVt4aHzWbNytOGDmzRYZy-XYYxfiUFF5ZAH3qlWP6SY4-siawgXnLaqCIqJuXc6vxO_9-3XLsU38Do-B4ZNfIcvDBbI-JkCmsEHjQR_MhCzreJUsQy1Qy1ak1wmO8Lcl_FlpznGnx5y2vCn-nxM_4aPdHB8qkBxV9v3P8PlIeTSOpK6E6OSpaUdBCDeg5Qc-9HcgM-KxOOrPbAaJJVKxH-YehK7SN7dGj3qf5UtZR8E9LqARIS93BK423-dgqtrd-593v6sJoFafKTO2DrYWM55ZP6G_vWW2meOTMuHBoUdMkhhZuu8kY4GMKjRgLBfF31rxNOeGN-doPZdQ4C0C1_xdlSu1QnK-V_Ds0SnSNbMVWO4Uw5EGiGt9wASbree6bnWQN_MZqJTFHxYyeiE7RpjCfJvQofu8kx14hX_v7OKs0t8gkU3
      tokens:
        - kind: next
          row_index: 4
          token: BMrlR34F5y7WUFvIC83vJJ3itAxfZSAwwXafPrtfxg32dt7QM-veWK0gVLvjHE5eEScsSlo8Gi-uhQ48rMGlp84t-T1Ya-T2VF-8b9Jz7IsP8h_64bwcn8nhKvchmyFoNLm5Ye8xwU-_mkIfoe_FLWF4PiG1q7xuZjaJKUpTSlFhBH0XbCZx_pEGyDp3ZFVvq2DdxY3bgvZKunzH8ASc4zF3gyP3EmoMT3DjhslKxII
        - kind: bookmark
          row_index: 344
          token: BMrlkdzQJHFlV2fORgRCFCy1gykY8JlWMR7QzmuSfIWPc-8mg6ON3zV_M1M32mDxwOX2pxi0aQI--SH7I5LzNxl_SjpFBmS5o2pZlAVQj1-01Fe2DOW25SB9qqLApCq6vuiGQXbigRh7OnYLCZlMKCejPJlCNcSNPgNMYXWBmAMZ1ny8RFDVTPKLafUIoqy1XS4LFMtKAZDbPyDoER5CiX6kYcW-ltdnj9wTvYwFEHvC9TY5U-y-ADtwCpTiWXMH0A6mVL1pN-5Z4un8WrdJhwd2AfSoX6_bZWvS8vACp4d0kHz47jIocCmpw368ZmXbNw
        - kind: next
          row_index: 716
          token: BMrlsqcV1i1hAiZo1g9GhoiybH7sxObJvCM3gy4HRa-ipeIfLEKCHic3ZVIv9-CLV1Y6-ZqxojxROmT7G4t4vBJPryPWJUicqcm-Qn3ZMJ-gFQeOWZ6kb7SZfBlivaVNjGkw1hxUoY-u2affVtUuXrXj7pWL7mXqahuiw_-vyTY_h_eq8fXmUvKtGuf0S0ugU8brUURkgyaguwIH_tldz6KYH3cnPjsqasY2GR3KgmFylyP2dV3dh8dWKZx2LBhdlRSweUvuHjQrvQoN12rxcpIdAI6cmioQ3ii1HjyI_cAKsccbevjxBkkKyfmnosVBwqEZ8pQ
    - query: otter
      order: interleave
      sources: [ordered-keyset]
      rows: 2dK8q1pAZTZ6TVWa8uZw5_pxyg_whipxMZAh5V8He3aLzzVnBMA24iOP_u7q_Vdwk3SUgEzmDCaZ5R_E3P9zvNqED3IW1R3dgLndP3Xfva7P-dHu21qcJrooQKWlXd_4QY5c05fdxFx2vDpJngYnP15p2b_q9zEHyQJRSY1gWZDeUN63CGX_gydshgeD2C1atapOqk3GaK_6fqFM7Nfd78SdELdryFvJPcC0akiz3Qry0P3_nh24bhq7
      tokens:
        - kind: next
          row_index: 4
          token: BMrl65rpO4lFAGdT3IB3U27muG3UqRuzkOHeINDKipVpdhunxYNB50tptJBMiPMA-llHhEvPQatdLCggjsth3fwixU_-AnsF5lzFWYLNoPUb525mHVw67Sd8oIOR7nXG0krsyA2sqflkTZ7Stxkjr_4Q2Nogkw
        - kind: bookmark
          row_index: 49
          token: BMrlP6y5PwFO_vggNn6KHidkHTFeUHjA47z9zr5ZgEeGPubhav3T1Hv_uF_iw5roMtDF1rDVeu4zsaCi35ggtFpaafC0Y__w_tOYbv2AzW7cdllK8wYTV_Dk1232B515WF7WgEp00EadZ4j_Qxkj7IJLAw808Tb8T8VLD08keivxrmbq0nA7RO8f8vTMNJR_z350qZox-dEjZX5IGad8TafEJb_JB6pTESg
        - kind: next
          row_index: 103
          token: BMrlNASb4B-EZOXWFZtuXvXaJGZZZ1eHQDz_1viFhlmNvRHl3y5QOzcGTfBD0A5Eeofw_WtcgmJmfekrT-mCR0pFnrwJrz-NYVMvVRsFBVgH_xFQgMjDBi_6a2wA67Y2WMt8nD3WIjgSUXNrD0eHeIAZBnP9
    - query: otter
      order: interleave
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: VY2dVGMic6bLE6-nyqMQ8ZK8q1pAr0yZZjVvRn46J6NxDMDD14LD85eP234-OiG6RYTDy_ArL8kl1GmaVILyTZZ7ZTZ6TVWa8u7wCqTHQMFRDLwhgO78VkmURkr71Ex5BOn48uIWuE3apBJvRaZw5_pxyg_whi919Mu5qVH3KK4IeUezgQ9jCNij7GPpouJmx-ZoZ2XhUjhnQopxMZAh5V_nXXv18urXAMct9iJcOt8He3IpZ5hfiP9kn-vL8gwZ-MP4MZUWBp1ss1URPpAAinQKxJX37laLzzVnBMA24iOP_u7q_VWSQkc8Bl3YE0AnwvNaZHdAZhC6y9WcvMlnupIM-Mdwk3SUgEzmDCaZ5R_E3PRL6311mS9Svvsr4FkV9blXUFGodVV1ucX60S8Y6lZJ9zvNqED3IW1tK-N5BDWkEFGHN2VDIgeP-e4-hddwa6VWUPzQeCuZTVixQw1R3dgLndP3Xfva7P-dh2yX2mjwsFFxqob-0qVqTpYlhGhnhonSuYHu21qcJrooQKWlXd_4QYXjwNdJNg-ID2qUfH3qX9C7eVthFllXpzgSM6HXBdPlFvoe5c05fdxFx2vDpJngYnbuzbrR0Nqo0cNEEI_ezYoP9ZaitrMK38uFDYP15p2b_q9zEHyQJRSY1gWZDeVkBnHhwyZrKsh-_KWFiJ_IgEU31YUN63CGX_gydshgpONi2mg7PjExbSk-VfMuI-eD2C1atapOqk3GaK_6fqFM7Nfd78WvwV3_VTKqrSSdELdryFvJPcC0akphjZP-0rcoCyg_wMrI3qiz3Qry0P3_nh24bhq7nYggU_d-lncM0ldG5Zy3673W6zEz2qP6UtjCC4XNh-LR8Vdn-0AX07oKAh0lqLbhByuS3Vf8pye4rcI6eWU7I1BWvuyHp1A-SDGoxJKDZYPdHh1tcVwA6I1vm6ErVjsJ_AJTAevP7ALLU3fuAiflHCcdrlDBuUcxtjXOarDfRHCcsMhXOLJDmnc4S-in1MU3CQEqmv5Gs62mmLOqibi0A3nGK0o3vve5eeKOr8Bk42GGfB0POH2vTsm826Wumnk_qi96fBZOxf9j3qMzYtDy7Hi5zxMRBnwYUrfX5dtkfra7ncd4z6Uzwi6vi9aDmr7_fI1WOgyMGIMpSK09F8Zr2afp8lr9sMGz6zHFffuW9cKYDp8fn3eGaj_jLQVo-fPRjU0nC9nr38oPRRvOdss0YLdN7wS4xX0CCcDfHs2dpb5zbtmVW3IaPUnw8SqI
      tokens:
        - kind: next
          row_index: 4
          token: BMrlQD06T3mB3kD4s7JBviroKy83cdAnmFQOhoXLL6gEcZA1d7q6SYciTWgfpbvGWq7WpVyDrr-uT0ihQ3rmBjB9G8PHCChu_ECNQL0yTGPmX_P8e2_2iZjEGQbGoWadVlELhmn-HlTQtYjI6bFlqvAbERcyGWTdqvU9qdiG9Gc_3rmcmS6Pz42hrV1WlQhyOE5EWxmhOy6mgkueZgyiXCuW86bsDTVdnb4DT6u7dPQstNBp-YtYtInXnWu_cSLTm4K87xZHBLe2Vb3WDumDFXQbI_ynySGOOR_i
        - kind: bookmark
          row_index: 252
          token: BMrlnTzcif1WvuZ2tZaGxaJHoiYWC3B86ZteI5nXIt7alIPnpe9hVDezTZ8daESUHJUJgA5APWsyZHY04RwSoXguALPAwd0c2EbMtshn2M7t1dIe-4AOiUNzNfAX8fgAZwqSoGr40xP16FJPDFWehj8AnuEUIIGpOOZBXrIblznm3tiw3VIj7nWvnlqIppnRkB_J92HLx5wH1yVt5gH7kBR60sYfGorj2bHNUg3lk5UUMmN9hskszAXdYRghvl7gT2hrI4KgCcr_BCn7QmCw5y9MbY49E69WpQipxZcr_Z5ni0TOgpP3iRFvLp1Vm0vZS47o4QJag_uhrn0Whm8ID9TENldyrzKSaKdEYgSaho_jaBOUUcYW4IfVNytQv3gg43OR2DBNmhsWR6t1sp-vxr0di1YMThTzryHPmJaZztZY2tjMyNVfh6nlyvgN
        - kind: next
          row_index: 526
          token: BMrlzr9FHmsMBxQvYWNPt-XLrE9l7qNYG6o8UPQlG9Gdbk8ZUUTnbL__d6o4RtGuigPRrqxIDXmFWRRX3oSbmXyKoNoRv_749dYQNoWeyHOxGxL6z59WdoG2UyHVYz657kpd4M4HwHftStkXR6D13dgHd4yv5SdFE3QBwOZXPTnjrZOe4T6NTIQLbz9TJ721niwhVlbqDPVNvC5goX4X5k3tmuUbTtGIlOMnpTTWagCTYXwBv3GYyWmJwUZ7OkwAkqkoBO0UMdiKGbS6GuB9RAWM8NejsiIO64E
    - query: otter
      order: newest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: qI8Snwq7bh24PU1YU3IaW3nh3_0PmVbt5zpbry3Q2dHsDfCc0CxXS47wdNYLgEs0iz_IiJdsvOakC0PcvJRRoP38yFnrDYC90nuFjUPR-f38VoLQ_jajeGn3dr8fELSdDpMKtraiKY9cuWffHF6zGz78fd7NFMsMr98lfpoefq2aZrFv_6F809PlaKBdSKMpHXGIyM3GqkOg1WfIpO7_mrtaaDi9M6gSpzlXFl6vwi1atheVUz2CeDz6d4hgncdsa7frC7uYtknS5dfXgyUrwYBnMRzxi57HhoDyYtX_Mz3q9jxfZOCGfB96hnhGYlqiTpk_mnWuVq63UN26m8TsDe2vOH0PfBGG42WZBk1gr8SY0qb-qoFxKOJRyQeeEH9ze5Qwvvo3K0nG_qA3i02bibOqmLixTVuZeCzQ2ms65p5GP1mvUPVWYna6EqCQU31MinS-c4mnJDOLhXsMdwhd4--eCcRHDfarXOngtjcxZJuUDBrlcd6lpJHCvDx2xFflAifuU3LL8Y0SX6ucfd7AvPV1AedVJTGo05_AsJ5cVjErm61vQY6I_4UFwAcV1tHhPdlXZY9bXdKDxJGoSDA-WlQKp1ooJryH-MqcIMvu21BWHuI1U7eWuplnI6rce4pyf83VuSBybhqL0lAhvMWcoK-dy9C607AXZh-0dn8VdA7PLRh-XNC4jCUt7lX3vaXfP6P32qEzxJ6z3W67QKy3in5ZdGAA0lcMndPpURs1lnd-1sgL3dBpU_1RUWMZIWggP4nY3qrIwMg_D3Cy-MOtJcco9i0rP-qEjZphrSKqVT3_wVvN9zWvI-ctMuVfk-bSExPjAMg72mNipOWF_Kh-KsZr3PwyrX8uv1_EXXHhBnVk5RaZ9ZDCoPzYzm_eEINEQohnUjXh0cqo0NrRzbbuX93qfHgEqUD2-ISUNgdJwNk3XjsFdwjw_V2mRayXh27qeP_uIgVDN2OPGH4iJvpB3auEIWEFWkA2BDN5K-1tBMkV4Fsrvv9SmS8un4BO11x5Vn63zz1ERLZHaLr7NawvRkAnE03Ye3Blc88HZ7TZLyQkVIWSwZ8gvLn-ma1G9kiPhfZ5klIp5V_nAhZ2ZoL8Arx-JmouPp7GijCN9jy_gQezeU4IKKH3MZqVpxu59M91mUhi_wygVkpx78TDRYgOwhDLFRQM8ZMQTHyq5_Cq7wZwG6Oi8uWaTV4-Z6-nE6bL23ePc685LD14DDMiZTVYDMpANxJ646RnVvZjyZq1K8r0VG2d
      tokens:
        - kind: next
          row_index: 4
          token: BMrltGdTyI0Em1sLAwIfB-STWGCrT8vmbXr_k_r5p2ipYJOK5Fv4NzUx3YqVuaOQ-uVsOs30iSupPlx-EszRuW2gLh9IZd2Ics7YwSbL7Ewjuof1qG0ySKFmqDy8NHWeMJnUDWqlwZjzPjPEkct_ufuvMHCs5QgLXUyRsgXtTCQzyPP2Ejo-h-z-h0xeo0uro4Q1AwhWOd9uQZiD3CnO-HxAofjBrFjmpyDA8D6ykB_I8rLwS2JKnBiZ9VhR3SNYkUmjFOhIDjeHlHOSu6lX1qSzfMZftfo
        - kind: bookmark
          row_index: 252
          token: BMrl8ELKVnXm0eiOy2krbBJIWB5JSM2ut7gi7vt0bQ_9CGM0o6RWqPm1d2pLY1yR07cx8Ky_O9GzBSX0D9Al5OT-o5h6wroBNRbgkRzp-HF8IGc9yHJmrynwH6MlMNZgGLFZjYZ3QM6IAvtVDLTjqQANWsKtFBt7P5cdCLBAG4XG-kKbfX7MfM-q-R5sXVifdCityQg-pmaiOMnh4eqkaogsa6udC5mQhiaCxFnRTbiOdY3GGOXodA7bf_nal1ehRfzTPHSrWLdQEbrUBWOYtMTWmVuPhAAqhQjWFCsPaHJyRHnUHlEg9F0XqWrv-CMAPYGoJ1iQVz0-RCpXNQtHL0HPz5xmX5zB-3BtVzHDnKYVytfE660se3HI2T-KvYVaeFoZ5pzf2HQKoDVFmc885fcbzFkhViEZfCeVqdAJFiX4xqsD90TJqfc9SmiA2DT-QW4ZuP78Zk_9gUwgzYz3YdBzYRrjwY9PFe6bOPaqZaknX9Ow9dP04zb6Ec8lVzdv
        - kind: next
          row_index: 526
          token: BMrlsumJ4eNtChMkIzcNCUBwTVl7t8lqdOeqAvuQ-9ctFZuGxroBcrSWnSZBtwUpB7ht38esIJ-MK2XBvCt8YILrLmuYUcMsBc6Hcuz9X6HEiOiqt6EZtLFRCaFIjcoetyppKkyUs71aSAI3Pax_Jhqj5tR7VwBVtWuV7uCpQZkickqePCvURts0BZHDEgMiw6AjdWNiAhoDHnrQAT8jIxYXoPjaQmSrmZngR5eSVFMEnKuLxdrUtu-B41ByGyQC6GTA0LYdi1X1Fjwl7ws8137QsLhC_Kl1fQW_rJ83J6ATrtFsrpR-b2OJlOtIq6RFlm_tXga3do5paIHYoivGAsCr4fK1NdY
    - query: otter
      order: oldest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: 2dVGr0K8q1yZZjVvRn46J6NxpADMVYZTMiDD14LD85c6eP23bLE6-nZ64-TVWa8uOiG6Zw7wCq5_yqTHMQ8ZQMFRDLwhgORYTD78pxVkyg_whimU919Mu5pxqVMZH3KK4IeUezgQy_9jCNij7GPpouJmx-ArL8ZoZ2Ah_n5VIpklZ5hfiP9k1Gman-vL8gwZWSVIQkLyTZZ78Hc8Ble33YE0AnRkwvNar7aLZHRL1Ezz63Vnx511BOn48umS9Svvsr4FkVBM1tK-N5BDA2WkEFIWuE3apBJv4iGHOPN2VDIg_ueP7qh2yXRa2m_VjwdwsFXjk3wNdJNgSU-ID2qUgEfH3qX9buzbrR0Nqo0cXhUjhnQoNEEI_ezmzYoPDC9ZaZ5RVkBnHhXX_Ev18urXwy3PZrKsh-_KWFpONi2mg7AMPjExbSk-VfMuctI-Wv9zvNwV3_VTKqrSphjZqEP-0r9icoJcOt-MCyD3g_wMrI3qnYP4ggIWMZUW1RU_Bp3dgL1sd-lns1URPpndcM0lAAdG5Ziny3QK673W6zxJEz2qP3P6XfvaX37lUtjCC4XNh-LR7PdA8Vdn-0ZhAX07C6y9-doKWcvMAh0lqLbhByuS3Vf8pye4rcI6lnupeWU7I1HuBW21vuIMqc-MyHJroop1QKWlA-SDGoxJKDXd9bZYlXPdHh1tcVwAUF_46IQY1vm6ErVj5csJ_A05GoJTdVAeV1vP7AfducX60S8YLLU3fuAiflxFx2vDHCpJ6lcdrlDBuUZJcxtjngXOarDfRHCc-e4-hddwsMhXOLJDmnc4S-in1MU3CQEqa6YnVWUPmvP15G5ps62mzQeCuZTVixmLOqib2bi0A3_qnGK0o3vvQwe59zEHeeyQJRKOFxqob-0qSYr81gBkWZ42GGfB0POH2vDeTsm826UN63VqWumnk_TpqiYlhGhn96fBCGZOxf9j3qMzX_YtDyho7Hi5zxMRBnwYUrgyfX5dnStkuYC7fra7dsnchgd4z6eD2CUzeVth1awi6vFllXpzgSM6i9aDtamr7_pOfI1WOgqk3GyMGIHXMpSKBdaKPl09F8_6FvZr2afqoefp8lr9sMFM7Nfd78Gz6zHFffuW9cKYaitrMKDpSdEL8fdrn3eGaj_jLQVo38-fPRjUuF0nC9DYnryF38oPRRvJPcC0akvOdsiJ_Iizs0gEYLdN7wS4xX0CCcDfHs2d3Qrypb5zbtmV0P3_nhW3IaU31YPU24bhq7nw8SqI
      tokens:
        - kind: next
          row_index: 4
          token: BMrlJ-5DOcFNbwZMteKLCgZfIYOnsKltIH1w4-DI0N_2DOWqgCrnSLqGWRzNAutCndiQUQh3cO35BsgHPWN69uDZJQKRzKLUx8hYUi8swQfecXgjDKdDx5qoaVmCvYN_nAHWaik5UpwTdqbCxieo7JpKZ4L7mkRfvMiYVNq_S6f5tGWAuuC4EoMbV0zqSsM-t8jxw0STnOSdi14CHiHvkvjCv7o1Pzp6lM9eiz7SiKwv7u34K8UoWwzuoi2K-7H7Q_byLabv2_IDOEdthe2HNfO4z-_acfk
        - kind: bookmark
          row_index: 252
          token: BMrlWyuRV8n2N_dx9Bd0foqeng96pQrRDrU9kX2xkMOFQd_rRlinikMhVqjeX9DQgHeA1c45nlMV8sWTg31Aoyxb2WCMvPMy3cdlfgE3i4B7kYoMXvYX9za8JGz76c2QucNVRUwuQUaAFs0oxsRRF5mOYXvk13FR570mPTGZK7ojuOYw37RiJiEQLwEaZI1PnDC_6Ep_9pYGQGpG0jWyHZHb1behAceUZ2UQF-D5qjwvgMMPnwsGtEDPnglZE2ZP5gxsiZL3WMQJrfjj1s9_Gt52BWXoUEmh-u9XaljUUAtV_uir9ofUjQIFSunkc5dKaZh16M5rt3nw0pYKscXmEACEuXrv4G7QG8h6ohyRx873ULVTqgoRVa3H-V511ke7dfWFAGnbYg0fvE_VXqhTzoPggiyWpeD-UYewIxxFMtDqxJMqispD3vam7OWWc55wNCbe3JpHTcfad2RlxiBhtkudXkOa5iOVHJXnyUR6vI0zpL67ZWmaCzYBwUAeYYK_ZE68KIHf-7I
        - kind: next
          row_index: 526
          token: BMrlmyWHRGnPuEJQ6Eqo0V7gjGAsSw4mI98X5tR5XvhrBHV1rHrxOkSaOOu0zhnLGosI44VJCCKqgpcF7Nwe0Mjn8sPzwO_ostT7W0t6i8Q6RWeaeE5-uxliPCdDXX-0tDhQdH-gd4tOEVlR_uACpmMpavDcSahVZe_WvbAjMcthnQG0Ff8rHQRDQrGBf_pnAP1VA7mpZEeRYNXzHE4WCRNiU8nQ3ZVjmJonbBDMjSmBEYcFcPayvsbK752A5spxNKgC57pPvxirTvmCKNGuTzXDy9vsQ_Tle7GTeOgLfk5zrWrYmyzDmwIa3qW6ClmeissO8TE5XNki3VdWRTFyzysC
    - query: zebra
      order: newest
      sources: [unordered]
      rows: HyPkfyP_hB68xeFzko2xFYphRskd9pWHuexS
      tokens:
        - kind: next
          row_index: 4
          token: BMrlMBCY4JcxVGvk-5SYYAhny5-tkcT-FvySDFyYX_i1GYCNjE19Lx339nUU1L3bQK9lsWwFxy-IgBSSCs8P_XAqWImQljkir0GmE4_8ek2mM4PVFYWrHPoseryV4LHOlk_72swbe5JmuCOu4VaTkmlpOiZe0JFhoqDwQbgeAq-NYDBmRwwqtkeggXLFQnvx8BKluGIc
        - kind: bookmark
          row_index: 7
          token: BMrlY48pgtAozvjF_o6SMx6MwTUzPnVN6fc_YUAyWjsd4t3gdKce2w4thtgPjw052naJWFvMbB5AkZaA9ePlNg_9L11VyPSfjtgtMShdvVT_EYyJYwP1eKPY6hdEBUWDAJ2K9oZLpWnM4B1VRxmBw3gIw1clQwurGp7UejxIpma8cFKHXaY-LVjErr7xgiNyfkxrgmCiSVzInwjUzYdf0VN1o4gg9PQ-COBKMlg8GyZ7mWCKJf22G1PuJfSXWiznMdECwFWUvvh-x80_hgcmf8tPCjqHeqmJTjW0XT_qXmjMHltyPV9O3SFBvNiHCMOUVsQIu2rsmznVh-o
        - kind: next
          row_index: 15
          token: BMrlxzDVK5DkmN0w_h19lFDO3U44_-lK20BS2UikYXCWGEYu4_oLrzmEyYF0Z-U_EPRWLsgsiOCgXH9rT-yTfrhWW_zgUsjdWG8mLGVpBpKxjGlJDsoK_wqqodfEKi19iaZOiZiwEcwGb2YW8Jm6L9QyKKAKPp1sZq6dfr_hKqj77w
    - query: zebra
      order: interleave
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: hZxSueOBH-NKWH0F9pkdRsHuphFYUv2xkoFzxeA_6e68hB4iP_fyPkHyIWwG
      tokens:
        - kind: next
          row_index: 4
          token: BMrlHA6LhHPK-DiJEYmSwXk9E4LzC71up5rEFxwS7GhFk6U33yz9Mf0HUu3zYyjTs6tiOn9CGCY3h9WWt5udgdw-yKMzKKjAprkCLsAcsdpPK3bAJfLr_lIi0FdT9Rs4qQKHzP2v6F06ub2WJMKvfGxEFr_UT7YwK_Z38bPelZ4JUNSnrM_TYSycMUaG5-P8n5HpJHaIPgIYeePdDoSxqGtsa7Eaz8Ou2Q5PDa4fREtaFmULPxwtfbdMj8U8eCNHs9KQCR4OJkgcspmmTxTU7BM0zNx9VjmeQRk1Rc6JRlMyiAnmPu0foQ_IHDKMmwtxLK7Z9klNoTY590fuo9PvE4gWke9K
        - kind: bookmark
          row_index: 12
          token: BMrltTqsDv3IfL8ysBHr-RLKDZYMwdTGeZVDild5jR-Dl2-9hc0GL8IT-W4MeIE4L--s0jHd5TXZiyYB8hW6R2Pyo7rSOXNWDt1BZxca3ARGqfGKoQDr7uX51g99aAuUBSaAu5iuHr4Ls0yS5CwbRbrOsZ3lJ6VL96FO04tYY38e99UguKRbTimpkWAqUaBLzjA91ViCcZ-B6T1_Y22HeqXU6c3Ou4WBlM4hnUihzIWh3tXmV8lqPv3oWNOiL7NGUEzZykx5Lv4Umn2ljB1mFycl0vmVcCYZWaUCP4kxXP-6XEtEebjhC3cPGUXyMWUwWB7AZelZbkG9FRg9QQr51HOtJVOzEBZmkc1WXlxDPvc6-2EqRirqMsKlrVDrV1Ob38hQONnrYks-E-gmAkx6bNUvMrM5Z_F1m6qUEfVqr-26fFsD2AQoZzsjfvL3CIqhveko36J5zgTuWjYb5P9BfIR4Xyra6a6ShTTAqBOAGlp0LWwAEhds8qOs9qmFsy52_qkbKsPqPkFxtYCHu8jtFRnRrTzzwmowlUCId_aDe2R3Jysp8dGfcN4NPvPZvqzo3kSjKr_DnRY3qXyt0T3hP4SQcgFFQnnqfXSUqA5zhZpn_d1C7qO9Trh-xflcEcWKl9i3XZrp5uqkeWzNVPxmaM4-bzIlioO1NRBdSU4bVTI
        - kind: next
          row_index: 25
          token: BMrl2nc_-41-dIMEXbyKKlZ5hVrTlw3SIPs3I28lpqU6nT563nNF_gfI8O64X656MCrVDotz9mWFTNqXQD5nDIlSW75GLHtMthe2uLwSboVRmaamVl-zgj1BPY2YWY9cQ0N3qU2cG7sKSvip4SEN590-HPxtAydg4h7WwIF9_P12UimPzkmFBt8WQajEqJFa2z_uuBie5LttQXpNNaPrwvzBXxqv1c8l_Y2GVvmgPf-yEJ79wPIffq0HcyUKLDHJxFhOmDziyVqrHUF_hHbN2tnvSL_zRT44FW-kLX3LZH-KETCXcGIHJvU9-9xY6y6W9i07GolKtFVz4i4sxg78kTb60qTI5sIJsmvevGbQ-hV6KX3xl6mr
    - query: zebra
      order: newest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: HyPkwGfyP_hB68IW4i6exeFzko2xFYA_UvphRsHukd9p0FNKH-WHOBuexShZ
      tokens:
        - kind: next
          row_index: 4
          token: BMrlzRExv3MxglI2Bb209B2pMK4uDjHB9PBuO6MTWjodD2i6UJIep_bt8ZATeGsiTwLmPcR01zPuFvTHfDMQ6cXnyKEm10iq9LyKbH8yp-n5rjCvpce4q4gw9ycue1ddXIILbgjOtaoheqhYaAHQbt2LjLFk-Zm3T48oTPnVWr8gqoxAguxLgkyCIgDuDhWFDKZgW1Md5VDuZP5saFt_2IsAQ5YmX0-8z-iG8QDsjVMxxbeclz3txzsfG5fhet7cq65XfGJU34viKx-v1lIhPB_g8ewSP7bEsq32_jZZOu6AbZ4vUjf3FDPNfPhgAxzlv9wFa7zvDQwMNDsrB3BmmpeG54xcdSP2qJz1Hq66khCo9yHOIC9y8HXr
        - kind: bookmark
          row_index: 12
          token: BMrlHvz1GjG1whkMKcT1yRz0G_I9IEmLpA9E6iNfPJiGCLaSSmeggcIYANuK30uVxAwPuUCFexTGOjkdwtIL4nBhqi9ubFkYKHsLFbLyidez_X_CciZvlw5O2lSFeqfp26Rp-WklLMyVZ_G53cCiyG1iOrY7Y1ogL5ZSP8UADcqFnRbTmB1xFbGIya24jHqXivPIo83nH0pr6IUTN5YM2FF5yHpjlSSVMXGuJpRoXbhAJ6Z1SiR09lPD6QkBVDZjSXegDNH7BSKCS9PRLO7AgosISN80rWaQN47OsKWVRmnssodhN6hBP3wZDY4Z25Dr0Wa4Ke85rQprmirmG45kVjyqzAL8o_ylMQ3H_IZ1YaDA0lckjyxeBy-ksp5A5OLsCJn-Sluz0PkENmMPB0vs0Ie1Hv_0tteN0iMP4RARNvEa7fB9jJgYW72DOl2ytgzfyBzMoNH9QS13mC3SmAPILxyD0cqAZJ30k9e-SiZtde4lO__40SOiWwmhfPIzaYeXBbBN0hGr7uvRY2vfb8ODseFFVJKadyHXZtjL2SZ2k2i_FgFoD5IPdqyOgOBKNtzPpehZBE0ggM3XWDCWPRkxshHsob7ujJKO9ReOoK5saBlbQy3bXPvFb0NOWfIYPfNE6fBoi1QCdTPaJnrcRFk81AdbYnLaAgE
        - kind: next
          row_index: 25
          token: BMrlC_5diAuptWqmmDe44ZOMosNRVpxFenG3htVxkfPAPjbqOXhsU5cOEichXG2h3iNl5JrmsjVFQZt6Rk2ipvdiwGjdc7y1Vu82pLZgQoNVgyFpIxF1uRUMudVa3Detn0ZnBk15LQe3sXSvBRnXDoICLCuU0MS3DehSTe0x0bb6Tx23bvhHfV0PYo0RRl3UNo4GNS5veVRkQZK9Wz_ApdbUgHkoAxAJI9AaRRjnXKAKEhOjX7IJwhUcpAB3MKK_zFCaBRlTgODS1hbFRbNzmpRylcUCS5c9n6Fv5PY779PfiEko3ki5PQyv1InmtqarahaVeJh-Ezoeg-HPsYqhC74S9lvLaTEl3v5ogQANLG29KtpkW4g
    - query: zebra
      order: oldest
      sources: [ordered-by-time, ordered-keyset, unordered]
      rows: hZxSueOBWHH-NK0F9pkdHuRsphUvA_FY2xkoFzxe6e4iIW68hBP_fywGPkHy
      tokens:
        - kind: next
          row_index: 4
          token: BMrl-CxfUCsbc0xvuPN238iESD1YMzV49qtBJRSw5yDjQ92ou4kF6ocwkunjq4v6wcMCUvyLOLSwsRdAZqhk8I_yhz67z4Sty_x1JWT29xmCjOfewlStHEmZ4-KzBMJiP-ziy7SB4RolK6XeZQcDyyR9E5fh_Gvf3afyPhHeJUbgcucz6XK-v1wHBwmEKGVJd5VhhCSPueapE1U7SsBCrflqp8hcsKvwJ884_yQ1d03m30nVAuHmkM8Gjq1Boq99Ql2HPqh_L_vn7RDXQS1UTovQZ26rQFNO2Un3xGtpQ96wdwpTiJEE7dTN2NROjLyBPC1UZ_7-kosoXoIiNXQSbb-M2s6rsw
        - kind: bookmark
          row_index: 12
          token: BMrlcA-chVyaGgSITX6bTDNSnoSjxu04cnSzBUu94i-YcXjQhMFDapWZcbcRuH6WB7fVR0pArdt_DNbk-qQLQZzodvQopWEInni7M3paDBsvnwsl7HlRrI-gysWw3u1SPcNuBNrRKrcTzsjdEbTb29QfctvfXGaMrZnZDyEDGIjVjeinbKkdzHcbZkRUTGCncE7hx4CEW4HOKfGkA2zImBlWswDvn1kfADsORVCio_s8vyguJpqMLwYfm3bj1bi9P8EqvM7yaeJXmt7UO0pQcnT4oaXBK_U8ilSlhS8OtfC4pd7cW7s9tf3JObGhsAcq-6RcUnhXIe0M8SUNHJeswKxkBbmOR55vBv8yIzAw-zPmu_4JBSTvTBKI-giTzJb4QGwVX0MpxCNiQ9ulD1mJu4GjJ2b_zl9laWyUk4-nO4-dRcomM1OJ_j3teeq7HJtvwS2PVhIcHhD9OAztLh6Ayup_eUBpy_jfLZwZM9npAX6LAEIvljxx5TEYSfZngFfrCmJ3SfFtn1iVmAaUVfL_I4VecDO4qwa4dW5iSt7MPMindNtmEJiBtJN_AHLMWsOA7n4vNityKlpDWqzxPygYSwYVv_Mh5hIGXdJSG3_5UjPIKswDlt4FmtX7tmwV_cv_Of1m7HYp1XIOya45HNf78Qh_iuCmiewU60sOFTE5vkFgM1DOcP0oPsRBTgVcNJmyZDS8USw9HotJXzcYmjcwg94ZWQ
        - kind: next
          row_index: 25
          token: BMrl_DuAUJKKfpS7k2UjRBBPN27zhS0WWeHZIJnsKa6OkQYgjv5osQyzltw_XW__FSPJPgvc0hZXS1802cIHdUWKGIZk3EQ3y87BRk0o6oF-0QvSTnddJ_zzcCB8EuyCWFlUeVJ4YV9NQlvMScSw3_DtX3yCLJsECGqzdYAAc6YNsIUy9vzy5G83cY_Z31k4iKfSAHsdlqUswJxIqP9eCRikc9LPcgHITxH1W4Uvqn31AVjkTCJbj6XRxd_6DUjKDI-ktXbYyCF5WBS4B829WMFTePAutDUxJaQhJ5OgvS7QrcC0sdE2_SQgPKufZxQZKx_c7xLuJRKgBPkEwJTHb704axq4bb2DRAEbFZsMKBXjKTufiBLS9ba0Za0O_BQ2ZY_BluDDkowrHdw
    - query: custodian:carol
      order: interleave
      sources: [unordered-offset]
      rows: cq9uS7Ly1qfRmhvCyUQAg0DOa7EDvgfp-SQX01JLoxe6MLTHe5FrI7TtbXr8Gb_-yj0Bt8RhEGuRBXo9Cp_P3px1o7DeYgCDsmLApuGK-KFMfnu9yTmrdhRz3J1s9NiUbRn-9lw8fg0qnmuAb6GZAZdbIam64P-e0GnDgMZMuOFlsq4DvLoIVZ8rZbjLoUHuZMLJ0Cdrf4XMydY0YuQqGdgFweSUn3hUQKGC3m409h0Q8T-pDcNDebF4E1TzjHiBT-7WMcOjHS9UKp99SvW4gCFNzTq2FeXCp79mCkoOcXUL2X
      tokens:
        - kind: next
          row_index: 4
          token: BMrlVCNMSkzXFYHkgj7uDkRxrDy7ANNdlF9vzsj1t6lWsjrdkx74al3vuWmeR2O9-Qsqiw2f1oKQrPQUVqL8P3tkayvF8-_DX_pcnZ9JEqXRdWXTt3_4E2oejKFWyFtE2NgftvXu9tD9PXF9
        - kind: bookmark
          row_index: 60
          token: BMrlGXf5O7zanw3VmdE5XMwWfe6Cc3P0e5qn4NU00qYvma5FTLB0FgQ3gGzQlFHYTSNfuRsBQZKQaiKpSfulnOcnuG4nEy0iBSnUSOfE1u3Ty5nO73h2t4b4ZrBMTDIojlU9SgGK7BfkwQvLQxeGPDbiCEomjPElhlTQwb6UuDUa-v1VKN6X_qlavshyyLcBInMGnjrmIwZG9yVSEPb2Mr_6VXmAby__KSRcBkraLpP2xe2OBvcI7hi-
        - kind: next
          row_index: 125
          token: BMrlzDjygsgRSzpOtS2l-Sg8m8MlRHybYRLyOLiv6GgRNj4slNWgFbAsvfyo_Sn8M9V2SZ6SH3kqKqNuL-2fRu0mucAnedDrLZUiXbMm5uyKalomkAVVRfIzvKm_ryGLTSQGyqYHoAxRahSXIihA7YMUw5z7-0Np563Qp_k2aUxAy_At5UWjnWnt5rJBX45wxbI_jhl5UKty0UihutjM3aez1tMsN_4gio10
    - query: custodian:carol
      order: interleave
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: 5qWKcqZyOimh35Mzfp2STrTV7lxOpKJwZrF-eBt7UL9uS7Ly1qfRmhvCyUQAg0FDaZciadFSHIZTMHzwS30fj5cJy5zRQoBzp4iDmQDOa7EDvgfp-SQX01JLox4PQ2e9bPSjoZ4rVDzbduBNrJqI8yiqRzwCmh7sP8e6MLTHe5FrI7TtbXr8Gb99479Yq64FfzjBBXJ5o4BwKakxobjQJLmG_1iXnJ_-yj0Bt8RhEGuRBXo9Cp4lgbKq8RbNWokx1_rZVKJyEGi8BF6tRtZFyJsSwd_P3px1o7DeYgCDsmLApuePRJhihyoaKPOQcXBz90hp-qSVlR2lmMeWrV8epqGK-KFMfnu9yTmrdhRz3JK1Z6szndsD9Qj3c5csAx00cE7GSOG6qSpwz0tNQH1s9NiUbRn-9lw8fg0qnmjW3jdeqNxO7WTM3gOZZ3N9NW_yuTjhrV-1RgPgQzuAb6GZAZdbIam64P-e0G9j2aOm0X8VJP9R6funsF14gykMeLnDgMZMuOFlsq4DvLoIVZI1VgixFQCjOTPhRkJ_Sq8rZbjLoUHuZMLJ0Cdrf4Yy40bsbp8ZYZk5lZLurZXMydY0YuQqGdgFweSUn3RBQZQX7-SiT3-B76UJU9hUQKGC3m409h0Q8T-pDcCQW4CdTnyyDTk-1c-ALANDebF4E1TzjHiBT-7WMcY3CM-jJIYnKNelK4iA7ROjHS9UKp99SvW4gCFNzTthB8LyYe1_upnyupD8d-q2FeXCp79mCkoOcXUL2X-JjCi-AcBf5hOC7rJGPDEPjDpk_LhRY6lvOMSLrX4S
      tokens:
        - kind: next
          row_index: 4
          token: BMrlLeaXpHRhQQeNc-q0tPnkrYrldkc0kPw7nNslops-9mSnYjmqmqa7YYF3azTroMXxcNBlO9mxV8s_-jf-XMhAJpfwwtnuTf_gq1J8BlLHVwNSgseA17qI3vrkHHgx3avHMPYKyXnIWa-rGWcKuSVpBRR8DxLXFebO1yHy1uaST1D_VvkmBDZ2lxq2leA4vgIr
        - kind: bookmark
          row_index: 162
          token: BMrl3S9HuWNbD6rer93Go41VRoP9ZHGALzqRIhhMaYumjDJrSDAzHzvkd3YL8t1cxI5Nadtw4EFGxOe5tEhQ2Fv-Q9b7PS4TBlsHqJpY5xly4-J1Qg-_pTlPJ4kmshwDE3bCBOfAhwHSMup3Z8lzH2XoQDNAPh5Psp2tvCrbIseekQgQ2OZZCGUOZ-pfXFoaaAeHe6Bc49oeKJ3ZWD0f4Lcwakop0EhrXGnnMHoo8X_yM7GuXYpy4RWDYBy-5_nqU3uzVQFhXFkKR1hUUPSbxcESa-ZCGX92mmeSsTCxnajrO_VE1xcQzUSua4J2VTURJjF5a6sm4alOIcy1je8IT5jo8ImRRC2t_WKwasTJHHnbiseZ6hkM0F2aMUsxu-p_HGpOWVtwl7DgPToUPI6oAY1vDLpcxmp6giVsV9CdW01q_Zsd-2HH
        - kind: next
          row_index: 338
          token: BMrl4w4LRpgXtifXIRtc4fwDVpzglDni3ii63WOWbgJnYXzFhTXhZ15aZpELu10OAJk7nAEb0z5RJZ97JDHYanraPOSpNKicMehNl8ZnhcMz4WoA1IvdWkPBVeWIEs2GEmWZwa4mXtkldAEtLEcgkWNPF-bEwWm29XRRu7ayLtp2JohMrwMc8gvHyMXBSQag-fZvw-TKfsOE2-xEYpWW2iUrjtUEtzErxkiYEzautJUgxz5JuPEVI9uf6erK4dzfQOkQ0piSz9rhVsx-1sz-_bxVwTUxW6CRp7knWqNaRNWmXdleBjJXXiojmD71RVjOeM72C6FS_-RZ
    - query: custodian:carol
      order: newest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: 4SrXSLOM2Xlv0XY6hROmULcXoO_L2a9jZ3pkjDEPPDCk9mp7XCFeq2zTJG7rOZOC3gTM5hFNgCW47WBfAcxOqNi-Sv99Kp9UHSjC-Jd-D8upnyOjMc7WT-iBjHTzE1deup3j1_jWAxF4ebNDDc-p8T0Q9hYecsLyB8c5j39Qth403mGCQKsD7RndiAK4szZ6elKNYnK1hUn3JI90-jCMY3SUwegFGdLA-A1ck-BzQqYuY0DTcXOQyyydXMf4dr0CTnKPoaCdhyW4CQU9UJ76-BhiT3LJZMHuoUjLZb8rVZoIvLSi7-QXQZ4DsqFluOZMRBrZLulZk5gMnD0G-e4PRJePYZVK8ZrZ1_bpm6IadbAZkxWobs40YySqbN8RJ_GZb6uARkPhOTKqgbnm0qCjFQix4lVgI1fgw89ln-o4eLkMgyJ5BXbRjBfz4Fq614sFuniU9N6f9RJP8VQzPg9YRg471s3JRzdh-199rVjhuTdumryTu9fnFM-KGKpu_yzbNWN9QHtNz0VDpw4rLAsmCDYgqSG6SOoZ7GcE00pq8erVeWmMDeo7x1Sj2lbPe9lRSVQ2-qhp4P3p_PCpo9BXwdsSyJS3ZFRt6tBFzwi8uREGRht80BMHEGZTHIJynJiXyj_-Gbr8FS_1mGJLjQadobkxKaBwbXTtI7Fre5ciP87smhTHMLe6oxJLwCRzaZiq01QX-SfpvgEDFD8yqIrJBNmQiDa7DOp4TVBzQog0QAyUvCzRy5cJj5Tr0fUL2SmhfR1qLyt7eBF-ZrfpMzJwS735mhpKxOOiZy5q7lWK9ucq
      tokens:
        - kind: next
          row_index: 4
          token: BMrl4rrkWdSmOkZnIcxh2h9clg71Sqpha-NYrxX-63CM1iaOzPqTprtkvZlIpBtMyPy1K44YFdM1plFXmvIt7p4Ta30CUWvy3C7eyzLnSNpj0OGoEbwQfoAopmaJJ1UY3ugaj_BEDJuOdDK1aj6MMNb2AQzO2IKsUMZiQnSKJffGJJDjh8JhTB8xbKNVe-DGb1bCpx-LXmUBPL7Car8
        - kind: bookmark
          row_index: 162
          token: BMrlAcixdmvr2bsI75E9YIx6XG_Xxvm_u86wans4PbZMjNwS4aeW0YD5o9jj5tKGtTdvP-jHOid4Y80Tz0rrOBbJLSAu4tVHiEfYIuiH99XMb8fvoNXwcRowrDVlZA5SucS5pmShN_390cyrpj6SHjbvgB-unT6EGc1nhuB9o3Q5NxJDtDUbqC8dADGaR13yjxPCV-Po9x4Va9r7qrn_Sb0RsrtIPdRgSZOP2PWQCHManUkRF03q9a6sTm_Na2PgYLCX114qjx4JBDSoMYYQ5lzv2mCJxwAbemhl-2vZkzMpGp3_skZN0N3xrIPhqoR8yUy1FwI4GD829J19cJO964I
        - kind: next
          row_index: 338
          token: BMrlWOG6m-geZuQYDs7x3VOs4wMNbT6zNEaJ-vZeTg2qVmMHVsyEZnTxd96zPxUUJXp0yKg0gCBjQLw6wF4OiN2TiTOnidqsfiDJW1ScO_hmAsLuNcUnjLKRAomBpaC_duyxKW0Kum9tSMMwgLn8Nfx_V3EPU535vY07_yQ5IDZ9haCvcSDi9BixSLyoblVbWwlNvHPJ8ctlTFU8wdH9bclkaAljO3quE8vf0ylzaWnA2RtW9YHVmUNhLQwCTaZrjfEzcx3LMvHIvmMJP95e
    - query: custodian:carol
      order: oldest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: cq9uWK7l5qZyOixOpKmh35S7JwMzfpZrF-eBt7Ly1qfRmh2SUL0fTrj5cJy5zRvCyUQAg0QoBzTVp4DOa7iDmQBNrJqI8yFDEDvgfp-SQX01iqaZRzwCJLoxe6MLTHmh7sP8cie5FrI7TtbXBwKakxobadjQJLmG_1FSr8Gb_-yjiXnJJyHIZTEGMH0Bt8RhEGuRi8zwBF6tRtZFS3yJsSwdBXo9Cp_P3p4Php-qQ2SVlRe9bP2lSjx1o7DemMeWrV8epq00cE7GoZSOG6qSYgCDsmLA4rpwVDz0tNQHN9NWzb_ypuGK-KFMfnu9yTmrduuTjhrV99-1dhRz3J1s47Rg9YPgQz8VJP9R6f9NiUunsF14q64FfzjBbRBXJ5gykMeLo4n-9lw8fgI1Vg4lixFQCj0qnmgbKqOTPhRkuAb6GZJ_8RbNSqYy40bsWokxAZdbIam6bp1_rZ8ZVKYZePRJ4P-e0GnDgMk5lZLurZRBZMuOFlsq4DQZQX7-SivLoIVZ8rZbjLoUHuZMLJT3hi-B76UJU9CQW4hyCdoaKPTn0Cdrf4XMydyyOQcXDTY0YuQqBzk-1c-ALAGdgFweSUY3CM-j90JIn3hUK1YnKNelZ6szK4iAnd7RsDQKGC3m40th9Qj3c5B8LycsYe9h0Q8T-pDcNDebF4AxjW1_3jupdeE1TzjHiBT-7WMcOjnyupD8d--JjCHS9UKp99Svi-qNxOAcBf7WW4gCFN5hTM3gOCOZ7rJGzTq2FeXCp79mCkPDEPjDpkZ39j2a_LoOcXULOmhRY60Xlv2XOMSLrX4S
      tokens:
        - kind: next
          row_index: 4
          token: BMrlkBh2aVypmqT5z_jwXg_QwhPjsTnes4XUfLee6zap81dQEQvAbHzVc9Cwma2jTTAnGOIzqF9dlrLxL9Q80H1zN0PBXQlWV1pnUM6bs_7xo4qgjI-5bG_6KzRQ7cMNI26NNnyhKQuxOfyXdbMqoosxw73_BGunb4uU4Qjkdv7yXc9cJThgIX5WXjcgA5VjEEMChZvOvaVZO3Zw3PCutGiDm8Q1v5517So
        - kind: bookmark
          row_index: 162
          token: BMrltNLxGMOKKbqXo3X06iZii2aSK6H5M_xr1oeAogKbLSugMlDmtduUlmPevqT_NKMazugNx3NdTE8-o3pglCtEObR10A0qL7Le0SNzl7CtuMd0Ipgz0qaTVhVenvJp27acBorN2VXQ25CjklbZzly06laLqQGzvD5MnBJAg_VtxwztoOKiaY29Onh6-Knpuddnfyr6hzXfNaaP91kP4X7A64u3jSdG0v6X3ThFTC5sg-ZgM2fnF3PdfqaHIbw6s9EpeePL4TFRMDV9BrOOq536MqZjWL7ngqQ2-x2PRsHCSuvIYeUI3AAijJdOfxszswESNH44SnNHOAUwIEGMhLhXiFP71b7xag
        - kind: next
          row_index: 338
          token: BMrlbyVFGhylbXBbhAC6s-Y3pXltW6xUcYoXrOuuWO3GrOPHrQb7fc6VgUXCnjEw3C2arTyBGecPaRc4zcu6DIrCFdVux8toajy5ISoftrL6QvRgnvR9sS_zdlrWVBQppWoh6JM1fwNHcxUqmJU-h6wkZhWcpEZKcg5Yl6Gwc3wtOGULd8zeoqz7OW37BQXGpNm0aGXNxgbt1kOzhV-fuhoWH4_iliRMmz7kXYvO7e1XCuuCYw4YRQJ2hLB7m0yy2Yxadvv3qx5ZjlRHALo
    - query: otter
      order: newest
      sources: [unordered-fixed]
      rows: ONRQfNhlTBFtZRx-SNVJlFv38Aum9q_EdHPrFPkc9Mm0xVjfy2RhOZ0GuHLOg0u-fZUPjwdNZwgDwSSFNlbJMQMVZUrV8D4kO4Cm9Y7nQ2zbV4_6L3Eelsnm-Wqco4jdV5BOFcogHJJNzIXJX3G2GUxhzJOb
      tokens:
        - kind: next
          row_index: 4
          token: BMrll_ghxLeLbutpFTdTqpbUjOfPEpRmuvb286kbRELLCCU4o49eVxZYvRtUtHWsLsNHkEZ-4Eo3wkqvuwdhbP7eJZxYDJ24cKSTWGx45Nm2qTPxcTMR7m80jrmr2jlcbXULG3yVp3a4JfNebTN_KLhK1YbQ7Vii6GsGrUfiqxYH57R98aguiLoEDV_A
        - kind: bookmark
          row_index: 31
          token: BMrlZgqpXyoFFgm-rn6-sx4qv2cHGkPIb82QFfUIJluA3OuhbggQXdAYxlEUoQtdh0khh4JDcvFbHDzZiLOy4ivMoGJMUbtDGDM4X6FbNB2Zyu1epnx7Y19Lesivv8_EiAKH_9nIAqENAmxZ7f17WUPs46Zu_PKParK-HpBmxPe_0rUWEr4h77cW5B0aFaFPvkth3A4HUbUtSkHvlCQ7e1XshzmqcqNKNJfwSzVQ-pYC83Ny2h8PQTlRA7lRYrXCcKybaHziOSvsHCVrx_lpgsVg4op9YtfTTkltYZLTtdV5x9qcnG8WMr0pDWcrXVMmQeHG5I7E8hPWVLZVoi4C8iNOhmcNbI1TIN1cEo7JeSYv1w1-Dg
        - kind: next
          row_index: 65
          token: BMrlPu2F_cLlhFrL8Y3tAOU-fV6Cni9Ei5s0ncnO5RVaRqYTv9Rc9_w7nKJhvY9q6IIstbBehUKZVL1WK6TS__U5nVTifDuo_9OhSsjAeliqoJQmbe2kWYYx1JGqDHl4XDWxXMJovZF_R7dmIso2NQKtX6XDowtIgFZa5Z3qppgiXo2PhMnIOntRrBb_6u_B5FdK-1Nd16VFna4WqMCDy_oCGqgvKvAFEA
    - query: otter
      order: interleave
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: ObWKq3i_8coYfr_L1Wf1NtVCNnt-BQFVOJ2nRRzJxhbJaXF-kRNOEhDLjPEV4TABcF2iICbeLDGUG2X3XJL7GT9gqEQo4cwo_OGnozbwe8povaDVVaoSzIJNZq9sCAn0RXQK0eUzNNREFKHJogB8NRT0dYFMDGbSHhFcBOLmEYT8_1vrGm3FHd_X2HQA0nJ85oXNA5V5jdo4aRBdLRqOmHLVXdrWFPNZVUW5qckA2vne4Hl5gw_4Hnpfy3uOsbkS1MCl-WwKB0_eEyir--1onQnmlsaSXXeWeHWaeatRl3UHbxVKw8aBVobrDJEeL3_6hiQzb48OvIp1un39JrCZwMbrTz8wMc02V4zbsF-GTCgFpm_09yfUBYSv5QyVcVMThatsNtQ2qV7ub0DOZA8a8NIYxBsFJBzo7n9YCmO44k8DU6aMdI449WGerVf6xFoBbpZ45U0DZUtS3EDeKMT5CRRBDEZNCfybWTRXkPMVMQbJNlSFm6u5tJRWO_0OwSkQEeCMzZ5DV1gDZwdNjwUPfZlMpfs-zfxZIP6gYelZu-g0LbLjv83xLOuH0GOZRhy2jfxVm09MkcBJzxZuf9x27xFPPrdH_EZqvTa9Z6mpCp9VhS_2E1Tn9qum8Av3lFVJSNx-ZRFtTBhlfNRQON
      tokens:
        - kind: next
          row_index: 4
          token: BMrlSNHl_tTI6DS8hFa0NelaYad1h_z0bLG5WBDd8UVIUmP_4n8N4diYp-S4iNXsv2DvXaJozbtSsAW5vzdYEJV2cXStoNeslqr1EW2JurxjJJJ_S5v4g4tRNsSk37UJy_cexC2hlPQrqDBEzbNgtloNuyRnlCZRXc6z79DXBiU0ozSmDmOf9AJZJi-KKw7Kg-YtC_-44glm8wj7O7DxR0qBEXYrrAx4fpXMQVAq-ZDXoLmxSIdb9AFPbhPYM7Oy28s6o0mtG9WTJF7kKWoGT39034KErMxhSA
        - kind: bookmark
          row_index: 131
          token: BMrl3XjTC0NtQXMBAa63CfEUTFAtzdpyEaeFE-A9-O_jQouZC_v_1cL6_zzo1OEHWnms-juNzzmNtJ8agCgHA2BMZj1hWHclrH2Av7S5W48ginzM9lxyv7Cp2kee0xna5NKPA7i77C59j4JpLdXPXn3iEyT5UbhBQvX4STZNLZ_4vEGg-_xMvCKPk35yNWymZfGTOk-C75u9x1KHwh7ff-6QRybOMWOBjtwb2hyNiCG-4e_yDPKoHYJMPTYhNXuzbI2TIReNwRuEmfTpU8upFJ4mJwlV8mY-GzMMD0Zr2YRb3Ky95osRjL4C_KuK80lnE1wIObZil6IS5aOEBHU06SDrjoEFmEb4cdY9e4bRUZKUjkSwbYCXIkEu4-ZBzdmYoMO84ct6WEZIOhrMpzN5-Y0OhzBnMv_vu5oKF9Tt69AjfgpO53qmayg7K3IAdgMhaB98gWLaDodNVvcVC4VeWEQnohHXrhiDJbk-4b06er-7uc1n6rSsBIVwuIpCy-tZfv1hwAxdxXRygnIAFgCv11S_2DRQ4hncbrhicxIOOnXRRjv-4L6rp76YFHzaKfBa_-1y_CvKR3gXB4zGoA04f1zuZe_hDwkhV1FHJ3fMridXkPxgDjbqYhWFo3o5NF-t6v5-xdzAm353kKTsKEzLk1v36s0JSEYP2whGnsApWZMFSuVmRk-w8bll5EZ0s1cA486huWf_32-Qj_5hjKBF2_iUPNflOQK_krVll3DE02vWJMF-ZdKcCOywdPYbn9yJD-C3wX0U4Xg-k6ds7ebFxLJsXZjRpGkKk_b8BTyG0jWQ2H4XKl9cT3DDDh_ZG1pPQXkAZwsPtrPdDAOCXRAooGtg_CJhhuIepdgiUGdYXdUJ3mJUGSWWhpGqhsmeji7Uhh2_OJS-o95zEqv3i03jzYYkThuxxLmcVmWQMxNBtCKRPOh8ZFIrWOczNNsqK1f_glrBn1kufy7vAGLi9z91q8z8YamcP-mdnxtHjgqvYe0Z1NZrknmSrtMApjAYWOwhDbeQlUPesS9trnRzj16pIdokRzQSR2M1yyAm1Kc0Mgvn3MM6eLrG1CXqclJ42qkixoVq2zcQwbpaaeLmNF_RjjeZFG_7I6kx8XI7r4kwUbiHWYiDINIpCdnq-_9Uwp-qcTZYdEDCoN10BUCxblwt47K8SfNN1zBurKPYOlCQKJoIqR6s1RMqJQ1XJE4Om2V58o7KPzQ8YlqLlmAD2daTNDHIOzIPFCF7OZArJ9AHQ3yBy_e_ZWBKjkwsKD6sobBzXcUcGKxPEKgWEumt_yulQeUw03ZqH1ZEV14aAsBbJZ7zFOYwP0mruDtmMEq2_jv0IyzIZbavV7hgiXB784CmnIA16cAyyVxsRy4yCAdfMZpNodrbex_CsdUoh0n4UvWi4oLuBE1ljZP_eU4_NIh_PbtkPEJT56rRf6vj08Uh7MARuIjXZOs0qwN7g59YpolHL9aQO715WOBX6BSz1Rn0AxVZzw0l_2BN2FhJWtiNwNHJnKoYtTzv4VEQGvrpQDAFyvorIMipXA1LKHKZx8mdTersNXV8l4Wv6NrRiO_PcxnVoH46wVDh8QChbJid5IG4Yx5PVnAB2rh9g-clR6frWMJKs-3euEEdu2BMhXCGlnlwYtC3COopL_GKl9KAJ-ZK494n5i-_Sw
        - kind: next
          row_index: 274
          token: BMrl9Ln9crxSiCVMRLsBHwQIHpoRbgXKtkGcBHGqRLx9zGfxmd7a9ATQCCs1ysgLGkzzXf0N9VKjVTVDXwem3IOg3kPUuOlpmEJLR-GLE0uW-rJAkLuevQs440SyYzCTMjHQm53vrPO1yRVPs4RyOYVzV-GG9i9Ek627cX1HrOxaPhm_rcTVaWfx17_nm2Wl2l8Hpn8ExC-Vrcyat-VJGqqOpeGfjv2MJ13cB-qEEG8ue1YtvehiHYmo2-tzVpMXLM-DWLx5zpfBnlbwhzh2BWX7kJZ9ZUNDfCrFrHis0CG47POxdDmHh5YA78b40h8qjp6NRc8_vYmnyhsPKpxu3tCJyLYWGIiJspSq9L9a6-Gpzqpvk6GChvIYK30nRQ
    - query: otter
      order: newest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: TnE1_2hSONRQzoJBsF9VCpmpZ6a9vTZqxBIY8N8a7xx2fNf9ZuNttshazxBJhlMTcVyVTBFtZRx-5QSvBYfUSNVJ3x02Mc8wTzlFv8LjLblZv3brYe6gIPxZ8Azfums-wMDJ9qpflMV1_EdHPrbrVoaBw8VKFP5DzZCMkcbxUHl3Ee9Mm0xVjftReaWakQy2Rh0OO_OZRW0GuHtJu5LOnQ1o--g0m6kPu-RXWTirybCffZUPZNjwdNEyCl1MkSsbuODEZwgDRBCRT5KMDey3pfHn3EtS0D5UZ4wSbp_4oBxFf6GeSFNl9WbJ44MQW5VUNZFPMVdIaMrWXdLVU6ZADOb07uqVmHqOLRBdZU9yrV_0pmA5XN5ogFTC-G8DsF4kO4CZJr39Cmunp1vIJ80nQA2H8Ob4Qz9Y7nhi_XHdHheHeWQ2bSXXzbaSV4DGFM_eB0_6L3wKEegwl5FK4Hne2vkAlsRENNUznm-W0eQKaR3FGmvrRXn0oS_1T8qcEYVaDVvapoLmdYT0NRe8bwozGno4jdB8V5BO_OLDCA9sFcZqbeIC2icFwoog4cQoHJAB4TEVqE9gGTJNL7zIDLXJEhjPRR2nOJFVNOkRF-aXX3G2GUbJf11WBQt-NnxhzJ_LfroY8ci_WKObVCNtq3
      tokens:
        - kind: next
          row_index: 4
          token: BMrlZdcseQJcQPFGuRVQHiA1N8od5_h3ieEXOJk7lU3FYuGdeK-P1S4qb0jIvsx27YQt_ADKWQGLZkdt8NqaTw3g1jQAqKcs7iWt3uoPCPt2I3MiAyBOk_XLcmvY16UPVLHTeZzn9wcUSz0wWPQ3JmcA4jdQzi0z8FRDO-MKDlOtzFEpqiuI-K20CPSLYdvSVSJIJ7hZcHAPu45710jIzuKrabqionIPJyurK1jGR7HHKCorRowElKv2uYQ
        - kind: bookmark
          row_index: 131
          token: BMrl4y-bLzK5hcR-bJzf0bODSu4SZLVjLciTOGarJxr7eO8-3Nma0zsMqxc-KPNqtYc4bNLEcQewnok5ZRzy8F5xM58GsnodIHDTkE14xuUqieTNzDGCccnwUNlRnvSsHoP66fY5-SNfRKogJy1IY6YmUAPunYvps6FombF7rU7yZ9v8FkO6HFNkTb18TWYkllwpU_LZbGYZ4zy9GL2sKeUBgum1NNHBafCGaL3icDktEC97bbU9ugckZbppKmnt470mlS67qQ1I5VlAQjyVBCIcbZnpRU8lJfMTgbaeSno9pRxYc7KDEXiJ_KN9h5PKwW_IaAzxs0kPkLsqSbnhdpT1iFn_RRxjnsjQ5Kh5DG-qFuLDy5aYgKOxDC016PFvHtEoH6kcttbtutRiRNo1plG7h1zupn_emeysJQ2PV2Ddaseqq_wRmJsqOOfTXPq_uAN_o58JEEWHQwCQkwqJZLqUtrvBmgHOYWXmoivCd51oYYz1TovY_FCS7fTgQGPEgquweOEg0gA
        - kind: next
          row_index: 274
          token: BMrlU9uoxfKj6TwvM_rTN1rrv8Mh5IGczWlaf5k4t-txIfypaSXn6O6IT48gNZm7cEgVhlafdd-CvsVL9B97M3gk6KDkDdmJcsyKgws4JrIJ9PS2_7u8KBWxf6PmVkTc5VkOjy2Oku1XpBB74z85TwEfg01ABFOKl1zKQbe9oxoL3hIq4ugsa-cbBQgViu7yaN1C_MnG7gOveu_j9rVcvrx5pXJNseeQxUSbMP-t01obFSrRIGgW3GJVihT6TxZM1x64AyPei2002d4mGgAIGp24uM_0iJAr4RUn3Hs0NBQo
    - query: otter
      order: oldest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: q3NtVCObWKi_8coYfr_LzJxhNnt-BQ1Wf1bJGUG2X3aXF-kRNOFVOJ2nRRjPEhXJDLzIL7JNGT9gqEEV4TABHJQo4cogwocF2iICbeZqFc9sCALD_OBOV5B8jdo4Gnozbwe8NRT0dYLmpovaDVVaEYqcT8_1oSn0RXvrGm3FaRQK0e-WnmUzNNRElskA2vne4HFKl5gwEewKL3_6B0_eFMDGV4aSzbXXbSQ2eWeHHhHd_Xhi7n9YQzb48O2HQA0nJ8vIp1unCm39JrCZO44ksF8D-GTCgF5oXNA5pm_0rV9yZUBdLRqOmHqV7ub0DOZAU6LVXdrWaMdIMVFPNZVUW5MQ44bJ9WNlSFGef6xFoB_4bpwSZ45U0DtS3EHnpfy3DeKMT5CRRBgDZwDEuOsbkS1MClEydNjwZNUPfZCfybirWTRXu-kPm6g0--1onQLOu5tJuH0GRWOZO_0ORhy2kQWaeatRjfxVm09MEel3UHbxkcCMzZ5DFPVKw8aBVobrPrdH_EV1lMpf9qDJwMs-umzf8AxZIP6gYebrv3lZLbLjv8lFTz8wMc023xVJSNfUBYSv5Qx-ZRFtTByVcVMThlBJzxhatsNtZuf9fNx27x8a8NIYxBZqvTa9Z6mpCp9VsFJBzoRQONhS_2E1Tn
      tokens:
        - kind: next
          row_index: 4
          token: BMrlrQJack8FwW8jYZEDJEHmeo2p_9ry9A6HLllVGZdkIzmKGm2EHjYqj7JF-YTXKxiUnmPP8Ww3GkeaTDwp9ttNAn5ZfUPrB1cktwGbUw7i_XE2f2B6yfhHZlXPSKR_ZD8G_xQecS5O-SBs2_cskcF4myF1d8rm-WuoM6-O85S6GvjQlry0O4i5D34DwB1Cjbll6par6jIE7cG3mkOb1aX5NrxdN8_Q7PmDMHkayJFyIPHF5zzeRugn-VMjBL-i_g
        - kind: bookmark
          row_index: 131
          token: BMrlhmm1Ypve0TvTUWk3N6EsLonsiZ7cIAD1EjnDG8HRgddTZ2w40f9hVDULPY6nQtEPNPmPcssth8cKjD4qIi_NO6AKzILpA5eecVWneanPwf9AFYhcC5rYhplbMn-7wgB4lcHmxHzzpF-rG0V3sdKUjv-KnyL6Op5tkXYl1rkw7WtchupPzJP8S9uh_ajh2Mb4COGiua-wpaR7mww8hR4XN8sKb4s6iTawLC_9xSDWZP1mXf2sq4h4OfEJntvsV8g50dSgpCvbsny4MMAwVFnMO3dqUM0MfkyPfHMEfptaCKAmH9zqBzvcgc-buazTeY1YDToJsR8L5oBDatp-pSvJR7gPzfZwm7qoGKEiPFEYCtWSZOGO9dbvjpCMaWnKD1j_GazDnFEdezCAa3OVasXvcP6H58xLcyikC6g7yf81cJc111LOJRzpj5UiefId2Cja
        - kind: next
          row_index: 274
          token: BMrlobVeygU7GoQGVffJVhQU68_lCl7eVA-4RMLepUpFpVKMgOiW5tHL53p4gazYllkCtyKDa3KDNSQDKPN5JNMKiZvTIAZq7rGJ6lacotS-U4Qn33swosyT3FF0G4zGMA4RmAFgXYjoIdrivPbHp7rDmYKrPSf19HcnymKhBd7a7vhnyYY0_DfaDXhIDCP2qWg9ZCbha_S2MTnqKokbOfzzdBINtPbeQREeOOdxQA1oCnJNauwFMzmYfyt21JiIwzP438zgW6B-97Ngv6QduTy0e4VEXt2biWikfizWFM4
    - query: zebra
      order: oldest
      sources: [unordered-fixed-offset]
      rows: _E-nZxBJ4R
      tokens:
        - kind: next
          row_index: 4
          token: BMrldn_ma5xlzx5hidCUfguGPKNXJyukl1KBN8L_moVxnSvEoy4wSyB9pdvuQLkS7TGv5DFrmKu5VIPUtrbgTZoIqPmJLh1hKAkVMsGLgwff58Y2uJUB-IsUqADIG_jdfIQOFcdJqFqFC3mpj-XwJQFiOa5C1ZZUH-c
        - kind: bookmark
          row_index: 2
          token: BMrl7E9QLDMKSBWiaX0RCXJL9SwpD98HwHOKfCxLLciCJu7ueox7p8NmOVbYAwlsrTBDPMkiiFBfRZpxS1283dcHKuxRcHeEbDOVHBgoGFtU1ZtbHfNRKriV3gA04gG5z0nrpZQergSwDRBGFpbdpt89fLUL5MCqqAtMYa1mS3rQ-Y-41WL420tqTvT3bnshyvN11J0CVFYm8ZK6vJ8cSSxy5dlDFNkWYZyj2VFzQZ4H-BHoydGAbxFYIOsguE6BSKpsa64
        - kind: next
          row_index: 4
          token: BMrldn_ma5xlzx5hidCUfguGPKNXJyukl1KBN8L_moVxnSvEoy4wSyB9pdvuQLkS7TGv5DFrmKu5VIPUtrbgTZoIqPmJLh1hKAkVMsGLgwff58Y2uJUB-IsUqADIG_jdfIQOFcdJqFqFC3mpj-XwJQFiOa5C1ZZUH-c
    - query: zebra
      order: interleave
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: qNCyHVFD_Egg-nZxWdEmk5Yl5NBJ4Rop
      tokens:
        - kind: next
          row_index: 4
          token: BMrl5xW4QgIA6UcfO291nRP5cSSYkFHhuKljjDD5XS5ygbpwrklinfqdgoj0lF5J9Orx4FtrTPPKU5SQppw6VeIMD2BQat-O20xLaQQi8Ul0S4BuMAjkK5bZ3Jjed2s5pnE114RnUd_va4XZEqWZhnMbOS9QLLqVfEQpgk4z2Ova_4zeCZ6RdMrJl9_9YKBYg1AcklY6tw8NnUpfkL8-dOvmQK2OGIEc1tH2O10UHENq0MrGrPf045V7xdtOz3yqNU5cJh2su4dUDtTdjGzmch7tk3Dd0FLADtGnVrhuhAhmMnIo879QdWtVFKDYQgs9lN7vyaXjEZ90caIiMjsujJTT5M2XLV8sMaaMoBT5uIMtep_h8ukLWSoql0TYQVDbpLbmqqNEzV2kZKGykkInqvlU8EZjphmBHhnfsBkkzbKJrnr4hl6PUdSYgjVIbdKeJ1oj0Kdpurgf7-PezO4r-dkXqAETLa0YR8WW3Cs6-HXcwreBj3VZg39AjBx8ZIu8Bgta1e-3UdEUby7FyyIw2nRYsdW6Cm7xDZ77q37wSl6gN1K-0DzvKYnpjsTXQgTKnn-PjXt6ZPLHoExDe68hTYUzUo-T_0g7QNKWd5YyUjLLJzFXiNoaLDB4g3Od081VoZMtWrr2S2k8Oelf73-sm50cfnIAMdtowFpY3ymrLUOS1Nuc4gEvmkWdxgO4EFW0TSCwRyVkFGyU7jqDdUssySH-n6SiTDVI20j65hyHfQuLVbnQJLWvSGx7LZJZrXl4wr1YBlY
        - kind: bookmark
          row_index: 6
          token: BMrlAfFJD20BvIJneD14hvPYPzzN9joWFH93mdGxyadsic9CijM2R0Fgst4TNRR4VG74llGuHwQu9IrEOSfekd-ncN4NCwDBejSJidUrEMBa1BttZvhrPkqaCuB3LNjSEyGxBkeLKIciAU28-eHEZWAZTEWI9Ufi5ZT2kTDu00C2hXBkYMftO-OY892CnlooTzqo4UNco7EDBKN_ns-9YxzdZBcjmcOVtWRR7gNH__23RcDIfwZL8fhQ48a4Y3gzE0C0f0hoJio6XFRhn237542Xg8izsdpuT4CtZCnGXoVe34I2_iZe8-HJfWDiQs3tbSqp4_2vmN8ZwKDSl26sNzS_edP9w9uyVZll2rPDm3RA088PEKE2tWV2U4zZcg3JFWmZ0qe5wkBDRhz49mOHRv66lj68Xqe6ZCoqZoO4dUA0AQjS5ZMTfMM6CPaMUKKNNoX5RS7NaEKvxe-UlWvcDdcyGaCSxw48EvTuG7AhjWswUW2Sg4sEhJCDaDScpxrLWjU0KuDuKQXl8w8Aykk1sG2YS9yWwxePxF6S84Hp8nLQhP6lMl4kuVddZpPTDl-xCQIH6EZOS3rQVQKfFio0kcuoom_AjTBe3Dj_5RsZDjIi0w5B6f7BmrpCJWbqVKTiHh8Q97bHNKFZXoMg6w3imOYku3O-_3g6F3qv3f6K50-h1PqBShi-Ca3ZEftdNKjVfw3PfHH0IVM798kgaDV8_q0tkpcw5TQIPK-PPl2HmUyoWMy5RhOAJqq3J5HYrJYijlW2MU5j9-s0jR-NHhsZl2uxXkH1EjlVX_CVnNtdatC662tFY-Gi5jmv_ddeKoKQ5M3gvTj_FesiRyU_6g35qaOsSjDukhPTEp8HVrcTxSbzvPjQhg-3gccysQyVLRKSMPlpoRhjtmSMu-0j5t3J5t_McbvFgPYSZpW590yCPBD-l-KTzSGjR1RtWZ3mT50I6CDHy9_AAgWUCJjkXT_1yhy_-xHyk8akRhmZAx2JFiCwIuHQcgVv2LFmdUh9Z_TGlbarnBWpFMPWj9nwRYz8rv4yrXfObCxhiQ5r6ofKpq0MH1E0Pe9m21vfhZHsxuc0DxQT0C4bVe_MOWm5poQj72CCYXxfXrBqBSOrfr9Mcvb4w0n-JIrH7VG1LUlM981FcupQHBn2TOW9zn2vzu72rtQNDubujcjJwgaM5htYjY_-j1koDtM-UEqhIAzGbv8Ce2gv-itGR0r5kRkZ_MWnrB8VKQMbymu2MDKxHyGCaPE2TjmkpNXGL7NKvXJS9lTOAbF1xIacVhzK2-Io8XkmsEUmV0e8y67Y-TvWXuwOhX9AIEkTArJBIFhQB2EFlOCKo2rWJNXs3lHcBkq5ZXlkLSGJ96WL_rpIUn9EGNLQhNwbEAbirPYbP3hXeAw_vR9YNuhU3u2miTZB5fZmw6ylSMpEEXhbdiarAphY-B_xwvQnBpqpS1rWTuZTuUK3ps9xYFV3elfqMUuXTD9RRGGd7LQL3QMnC0szwGlVrSYOfzox2_IJqGKKdbURMpfhmJnNmZNRAycX6KqZyTFT_XzLiv3v-dtNbrS3E9yhKez4_LTOBkZQP1BoWHy2zDQyCyhXSb4Lxh2UUeXLS21sILRl89O7QPQNzEEqab9RbOmVB7QrBF59WDFYw4wDrJ6IjzOPfzauHlqdaSIJYbSLw1PH5-aUQPHJP5E2oQkLE3Op0ip_6UAX0p_zR5e5SCtQbncaIGgtCuNa56pxhynm50pRMeBBkaaEI9txC_Oz1zi4iuuAisZKzqx_03zWhoFFnrnXWo57gX3nJ5eoeauB9StH4rJN8U0ZnkR8nTnGfgL1CmIBug_7yLo7jr7TK1D9QswUJ1nn3grcOlWbfNcOMPxCrIVa0VqvmkqhYs5Db2vTetHG-Jx8549ran3_KZhRLvb0OymhZdC6zsRdD3Oi
        - kind: next
          row_index: 13
          token: BMrl2251k-1tiaNW12gIPurn4e7LTLVYosEQWB5uYF8_BFMDzM8hikdv1CTrx85Xj-AoHwYWdTWPUN9olTUYf5MRWn0OF3tzMZxbGOJJNrwTUMICj9WPtzImae3P9qJnyZODca01fov1RekfFOzYKVPymQf2TG6DUXkAfT97x8Cn0VqsZNuaAV40xyG64m97L0r5bFGwxHYBk7AA-GjaoRzSIFxtPyJTC3OlBuRv4ckfqQB0BcrocfWsfFZkIHvnnKlLwqlWk21IleTmtOs34er-DMHK5dHxstTsAI2WWW196BIVscZQiBB6be1WZoCEbtciD5GQma4lJyLauwvw_lzsSFnF
    - query: zebra
      order: newest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: k5op4RBJ5NEmWdYlZx-ngg_ECyFDHVqN
      tokens:
        - kind: next
          row_index: 4
          token: BMrlXTjHRpYdB-cNpCj32CwZeTooq2SJXjW3a2wIU-8ky0LPllNCDkmIj2FUx0TPA41_GOp1bhxAgcrCCmhZlYorDLofpXJeJut7u7GJ7rRIG_K5WUldA7xgMn64o1RlXxLFligHqvh0tpihsbVEThpaLgL991lilOmfcsfPg4YRfx46aOux6eVWWDvAzCk1TNQj3Dx1AQpzw3CvowcayHa1SmzOZs4O6vLjPbCRo1zIiyiQpAjPdQRMAWVQWxqhpQsTE0NYa-smJpNzPglESDsUltMnqR4xST1BeDlyDza2KNSurc9m_AI8XxDeFZ6Dichu4dtL7h46
        - kind: bookmark
          row_index: 6
          token: BMrll4-06apPYSMVpxJgTSvgPldCar493nITfKsvB75s9XtljLb8qFm-V8S29HGJUKczdRqp5qbTB-mTMXCiOs-NIikcbsPW9sVkhkr8-Dy-EzJPcz5KogY0QzRKq6CininEQ-QHktUhMebdkp5ohLYyUARBIarYQicM5tvReLv-fNWm6BLUMWceJ1pNuShSAoyWzT8lIwKgxKfkXw9CfMrf_OdFbMkH6SpYdmzUoXMHCwv4vLwMqibP5QrMyLrFy8GOC3w1UIhpsJYsnP7Lv8bggCAtSWjQCXnaEsiZ0z6mLIrC8c4WmIf_v4Kbu1mNH-P4TV9X9Y2_ziAGmrt2Jnury1GT1zxbsWeVi4uyVe6P1DntDzwHRvVH8lopmY7BQNZcKdnoVwAQqj9FU1Jf381kRKDkfblUJ4vd_c8hg--IwUcGleYdr0xXswLFmZrijhoPh_dF4kAFZ-6giaCs02XdrGsQg9E2mR70w1ensv0ji814TjkCHE949GYiCgPHxX0jqHrejsovaAV5QJpjlY5xQ7rHHuhL581o-F2s6wF7-8Wxya-b8NbOqubRxXhCSsRWynyRxC5B3Y_RvjwBJdikeAU
        - kind: next
          row_index: 13
          token: BMrl8EjY8FK-qutzBXnNZUkp-7KvLuueNj-1oXEkQa9YMTCBhY8uQ9QwWzyaHPfXFcz8JR7LNFH6LcCtarxu_cN9QO5NDxml0ZYHTiFxQ4r8n2gtxolcsFesRfc2cdEXhpTgyKZgvv_BJp5yyKtqm7BAA9Wwp71eCQjK5IzkaSebVliJ-vP07qm0vwUBaQ8VccHFmqudLFKSulVmVtHxbYAWji_Zy0wC0yUv8cFWJWGCqnA0-VNjgsmuk5HU0NaB2vxJijmKBAE5sdFyQjyQVbDBvh-6-9Nx0SBRE6UXfw
    - query: zebra
      order: oldest
      sources: [unordered-offset, unordered-fixed, unordered-fixed-offset]
      rows: qNHVFDCy_Egg-nZxYlWdEm5NBJ4Ropk5
      tokens:
        - kind: next
          row_index: 4
          token: BMrl9kA-iNexiJy6n8x42cBC0GS8WHUPp1cuBDBmS2FHTdBF3uy0wEOfoYWgBqWajyZLWsqWCcbYRVbH2UBMzFDY0gwZigA7-Z27IVKP1GQOD3Bw-NqEhCUgObkFbvZec2WAk_MrjOpyOhwVyrIhw31bKF4_uRwc9vdonjx8246I-NfKfVb4bj4cdScrD4CcrGmydqbkaZhyHXMcA4XH0kBIPCAOg9mNOmh0pWbva3y6Y-fZTMInG85R_IQwqQCBNA_qyoiyPdPhtwcTyzebElDZeLRt9FPRbNMQvF4RI32elo8uTqIGqTMpkWFGkNzYTGIIdV2aZ_nqjT-c8A
        - kind: bookmark
          row_index: 6
          token: BMrl5q4M1iAh0mj9b_D2zmH_oLqU6WtQTE4XDDVzNdDjNghyS2BMzw9GCqf_CSsr4wdcg-Fc4sqrjIpilnJ-4-9wvbx_nnz7qbRBtmEPBzCR-Ha0awivalNG-Jxmjz0R7bRXgcy8VIhiFWvlsMVhZf9Q4XEVmSrhVk4fMsOE5R5H6Vvd4GRzHqdinOqyCL6vjyqFnQ55YSUVEQDLwKCwI80K3cmv4yo-VV0v1-AdC8XTOAVSx1Bhh0VpWZs3-P1NE_9Hntwi355f6q78iaizEFK0n2vYp8JcRmV3IB34KLDyPs8aDK4zrQ_zu-RTw4SHXsSvvIzj0Wid0aSGw183qTLytyNPIKISrU4LHcvm5WY9OI_eB9-S12rWdb7n_Lnp0TX8CuCVdibVlraO9UXIMRgjPKvXKKja3nsenqiRqXw8ORYIcpP_RxA51B32hWmXGGbZ8LSRu5Hmos7kEfFiI5i_g2d6T6fKOXZqCu5jgC-xMWzxYfZdTs0AxAav6BgNJuW9Ifryq_dfD4IkuurwSd14NrXs10hX9wU0WcpaogwoaixE4K-vfT8RhtCQxRsF12SV1CRtkHw23OdBppfjEBLmabzsVQ
        - kind: next
          row_index: 13
          token: BMrlDBattDq-wgFqf74pWerKbtSIxfKsr0WvkJiJzj6MgD7dY9hD9AQZQsHMFqnNlvNRQxa7VOGsUOrTZuI8rcXsFtQOALikwPnHXgHR60Amj_legKnrt9VUEYXNI-TQmG3NpGQNZegj3xw1cnQcmgjiaffEdQ8sESGtFEVYVgUYH9WVYROMhDVwmUGD2zW0t-stAmIUAMNfGAUP6FBV9VzX2JhefXR1R7DRoecEMP-6djSiY9XbyeG2je7npWcKDLbsptPszLFVxGZyI5OVQuWQx6nld6k3PnUsDGYtXPGFnu3LDOX-KM-5IPY3HbviLw0oo8gtl1RsVLXz_ot3
    - query: custodian:carol
      order: newest
      sources: [unordered-short]
      rows: SSFalY2NFlYwIyZPQeC32DesDlGm5r8Yjq9md_zpiY85XAN3AqXgfBnlNHjGjuo_nbp1r-DxI43o0K3VuEybv00CH3HSAWXTT-_g2ZCEBCn9yb70xaCgzZ3xWiVrPOVfihQpgsXs_eMTTU-aM9_o4LZeVaq1ANR4fsyygeD0z03rTKQPYHCswC9RLRu394pCBpCeAioy_EEiQkjfRSn4jtyJhOHyYyxHRmiZNDwykpjI--ExWPzPQ9AkiMBvR8uBJ40PoTr85VYydCUZcb8TgSHpn03RxBh5NRsrIMeA2zkA8Exw5zrFxwJlipsjhaYVWT3Nfk_peulS4z-4Ymp5WJIh
      tokens:
        - kind: next
          row_index: 4
          token: BMrl-Gzulx51AVpC1cr50PtQYQ1jByUslPgH_dT6edjDbmmNMEd45kvmBIr4FOhb7yyx8q0ouNISnObr0ipDho88wG3aINYWMVJCHmQFdsPmaFkLbo33spvckgezsXwT7eT1iEsuj5sVqbmorvOC4Vo
        - kind: bookmark
          row_index: 68
          token: BMrl4w5gRFI8V0Dmg5BBDnam2r3cAGkE5BebWRQNd1S6fDnRMpDl0auNc1I90wwpLO_c9GRB-BA6-PjKU8xn3tDmm_S-mptH5E_VkYcXUTIzx6rHHVn8cSh6Mvz4kUu1S6RNPmgQwYrXh99V3sPX4fXKQ4ZxPYbzBA7Mq3TyeriuuADh5A
        - kind: next
          row_index: 143
          token: BMrltwtU7EX-u9QUSKAMua06-u367FokzTw2oaVShLRjmxHvVy9WH1GNRiWXN1X--Xto79tx9sGdeKyGsLBqEtfzm13rT-f_eTGxgDkQlfnUTlTSn3q35EGFtufmTs5VYWl7-Y1_fZ011F1USwX0LfwSajdME5UGDp51seDYOmmun9F8PnA
    - query: custodian:carol
      order: interleave
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: p4IhgpZqH7mpHqLwDh-d01Qnc3WJp5Ym-44zlSeu_pfk3NmNjH1JU674aWa1npbqL9ua0RawX5HoR4gBOmYR4fWTYVhasjipJlxwrF5zxw82xtHsR_Qx1qd82sY8tEipdyCp76J2hhbFGBnpsj8EkA2zeAIMsrNRh5xB3RIIVo3wfhhuar09wDAv7zhn3dCqPOmmeO7Oa1LA4An0HpgS8TcbUZdCYy5Vr8kNywu72ZKPgjZPxLHZFROySx72dImT51B49EUUWeoT0PJ4uBR8BviMAkQ9zPrcC-vAbR70-QZ7Whg1g46XCYdqNCw9LHjjJ98wsnWPEx--jIkpwyNDiZRmxHgYNc8U6iXosh06BUIbT5I9wKtnjRsTupmybxSG6NYyHyhOyJjtn4RSjfQkEi3k_VkP8Ma8ttN_B0j4ZXwFU3Kabce5pPwyoMVQsR_EoyAiCeBppC94u3LR9R8T6zhlNYgHU_KiIcK1UHB2PxdDXwYgFLqOSegMm9wCCsYHQPTK3rz0D0geyyY7iT7VZSLwHE12-MxzLfczWdgKzNLD9T3q-_crjHfsR4ANq1VaZe4L_oM9-a28w2CmpiejS9aeTUHvMIBRTQwRl2y-N8mndXDZlcTUMT_eXsgsQpihVfPOVrZnmwGbYmddYTisDPKlg8Q0CINNL6V4mkluvjzyAoWi3xzZCgxa70ybn9BCCEnO2BNC0z9S3kAuV46teCsArygMRsKj86cu-wVc0G2Z_gT-XTAWHSH30Cv0ybSPL5QC4IMyArwF4w2GykdTrnFnAb78uE3V0K3oI4Dxr-p1nbo_l4XxIX5dWQ0yf0QWJJpujujGNHnlfBXgAqN3XA85WXomH1V695ZJ8cGjI1n4iYzpd_9mjq8Y5rGmDlesbT671q1kgNAXxJ2vgl1R2DC3QeZPIyYwFl2NlYFaEzLoU5kQUjT04OYzrsr4SSsV7M0SiREuYu5S8rz6ZV
      tokens:
        - kind: next
          row_index: 4
          token: BMrlup6Le5k-rnRzHEDVxNX64mAjaexaDi2FE_7XdSYrw-QOwUsDYD4y0Pj3vdiHtmwg-PjRKxJI75_u6_vkJF3icQNjW5526VSDhiptpRTyJWvz_cMoH-vdKPuA_jKfy5xCpZfAT33ey6TxeHL1HcFTn3xV14cfegaAN9rp8B_1rsGgwJ_qb50IvUlYr9Wrl56xLf598UlZtWo-l3jSEq9DtSXsE42aAdNB0fc70FH28Q
        - kind: bookmark
          row_index: 195
          token: BMrlOYzFL0Sa0NKMnu0RNXJTPt4US1a7F7qOCDb0gCs6vvtC4NsE6oIb1Q-OxE1ndO_4F96QOfdY1GyEMF0sbVPTcESpHabILGdPZGddLkyOYoybpV0P70eGkR1OX6F-1VFsBkabN04fKnhl-6RonG92zpRzTWklOuZtCuiEUAZ5gHwpK9rhqO_ofGNaSprBtEWxpRFtc9GgnU8bBnPjh6p-X2-pS0Uuhyp-5KGs3E5yGrDC1_BVoa4F4rADS4jNzFKQq2DYBsTeMXud-4tDrAvVzeSysoEsomwKpYTfqwlSKgGX7vIRmHMYg-0JGV0vFnQWhuXjGtcVG4VBdzA3D1--ViTg8LYQ_lGaqXQuLtumlsr7Z1Z8i6RQuVC01MuiGmF0w59YAZsw0o13cdHwfUyep1s7W_sSH3KtCxjWlO8
        - kind: next
          row_index: 407
          token: BMrlfgSRtjype6R0YAT0MbXAeaprUCAmXFoYbD1JkQASKZzfNJUqSBBKae44PwAxQkv4DvPeb4BLEcrniHnwBaT057-rcgTL_1ALGeNHxumpXf7yzFVPpgB5EuEWhGIDJc9f1_0JscWGucWbxILVuws9_A3leozDA8XCgyfEvwNZMwfXiWMwYBEwNRhzl7gEXPlFas8r3Ermf2pCpvhs9yQFoaqbo5Qo8hPwsVDhub1N-rLQXae0rKf-bina0OJE0ltRsDiIpumDMG63uF5KcCWKMDOKekP14zfVkeinaoDTuAfNlz9VYAFZJgm3tRK70u-QUvqcUan_h9XBF4DHamoDxtSp
    - query: custodian:carol
      order: newest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: 78AbFnSSrndTFamNjH1JlY742NFl0GaWVca1Yw-wIycuZPQeHs86C32DR_esKjDlGm5rRs8YgMryjq9m1qd_Y8sAAotEIIzpiYzy3wfhhu85ar09XAvjN3wDlumk7zV4L6AqXgNNkNCIywQ0u7fBlc2ZDZKPnlgjZPNHdXmnjGxLHZN8juo_rcnby-C-70p1-Ql2Z7r-Whg1Dxg4gYI43owR8UTQ6i0K3VuEXoybBRshjHv0cr06-_BU3qIb0C9TT53kH3HSLDzN_VgKWdAWczm9XTT-gM8MSea8ttqON_FLYg_g2ZCE8TBCXwdDPxNYgHB2sRVQn9ybKi70IcUHY7xaCgiToMwy7VzZZS3xWiVrPOVfihQppPLwgse5HEXs_ebcKaMT-MxzU3TU-aM9wF_o4LZe6NVaLfSG28bxmyw2upsTq1CmpiANR4ejS9fsyyaejRgetnwKHvMID0z0mwGb3rTKI9QPYTYHsnCswCKl9RLR8wu394g8pCJ9BpjjCenOAioy2B_ENCLHw90zNCEi3kQkjfRSdqn4AujtyJhOCYHyV46XWeUUYy9ExHRmiZNDB4wy51mTkpdI72SxL5QCOyMyArwFjI4ALAa1--2Gykl4XxEx7OWPzPeOmmIX5dQ9WQ0yPOAkf0QWJJpuiMCq3dhnBvsjR8uB8cJ40PnpoTr8I15VYyGBdCUZcb8TbTgSHpbFhhn0673RJ2761q1kCpgNdyxBAXip4fh5YRNRsrOmgBIMxJeA2zkA8ER4Hogl1RX5awLoxw5zU50RrFkQUjT0rsuac3xwJlipr4QnsV01sjha-d7MYVDhLw0SHqmpWTiR3NH7fkEu_peulS4z-4ZqYuYm5Sp4p58rZVWJIhgpU6npbqL982xtQxd82sVoAvFRvAbRNckPB0j4ZX6zhlU_K112TUZnYmddisDP9S6teCSP4I4wWXomH1V695ZJGjn42vEz4OYzz6
      tokens:
        - kind: next
          row_index: 4
          token: BMrlBKIOTMifm8-Y3xkd-hns5GsIo0gWN3jr4P5ZOqDpf6sgsDhxK-9jQ6vZuFazHkINsdQHZUSRbiulxyhmGa89yDVunmkcx9nhApH32NGFWugwUYEjj9ZIgO41GVLoE-duJjJ1SQXA9MGPbEZJHL4NoiPKD8lhE51-YsaWxR3aZp45dMu6cpLXqtB8D4qSFpGeayEOijXhVV-PuRgw1-QmYtgiiK8SihErRnsUij-vBDP57Q-lUwYkwcNdXT9bUSVH
        - kind: bookmark
          row_index: 195
          token: BMrlNB8e2JgRPmlLORpoD8KZ4qhQFuLd3aLypJq5jD4YVohuzJqeEQO7LnduFcSFTcpqKxU2JeXOt2Px8I-wpS-jl44gA6yiUtl6v2JZCvgIJQR9n1bk6ateQ11DxGlfS4NFxb8iJk7hSQv8LFrbsHbVKQLXUlw554g_Gqhj6r8TdehBkoGCF-un3GSgc4o2xy-l3nWICotDVK1oBO97fbHJra0ImsqLXWb5zEWZh55z2M5HDgT5HxJhaeVZPnn06IaYEHgkfMbiOBDREq0UvemdaTUNXJC4KZ7g-dzaNq3kK7NDbLlnXyLOmdhur9EwsNEH
        - kind: next
          row_index: 407
          token: BMrlxtZib82H9KqW6GLdFgzP6Mqkm7QQbjIgbak4fSNG5p4uNHHZcRTlIEyEISZoTYGXCJMwbZY4dgVjIj2iEezuI3H7Gw12xuwLXNxz9NA_ufyal5bWtgnQSuiboyy5Ffy8xj-mTPiSfDA-Q8bvwT9LmInAGSmq6tgEXKESRsrWD54xbmyOMYafZ0ge9T_yADvPgtJpXNM9AZ_5IsvKHu_nvJWENlYCiT1I95RJtnQ709RapPyX50CIH2yN-E2QlDNTXN36CyeDOXaJwPqYVWS9fk6hW1QrcRR57E3YA60n6JeG-Q58ivJ_sFoZ316KlQ
    - query: custodian:carol
      order: oldest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: z6Yz4OEz2vn4GjZJ95V6H1omWX4w4ISPeC6t9SDPisddYmZnTU12K1U_hl6zZXj4B0kPNcbRvAFRAvVo2sd8Qxxt82L9bqnpU6gpIhWJZV8rp5p45SYmYuZq-44zlSeu_pEufkH73NiRWTmpHq0SLwDhYV7M-dhasj01sVQnr4ipJlxwc3uarsT0UjkQrF0RU55zxwLoawX51RglHoR48EkA2zeAxJIMgBOmsrNRYRh54fipAXxBdygNCp1k1q76J23R67n0hhbFHpgSbT8TcbUZdCGBYy5VI1r8oTnp0PJ48cuBR8sjBvhn3dCqiMpuJJQWf0AkPO0yWQQ95dIXmmeOzPWP7OExXxl4yk2G--a1LA4AjIwFArMyOyQCL5Sx72dIkpmT51wyB4NDiZRmxH9EYyUUWe6XV4HyCYhOyJjtAun4dqRSjfQk3kEiNC0zw9LHNC_E2BoyAinOCejjBpJ9pCg894u38wLR9RKlwCCssnYHYTQPI9TK3rGbmwz0D0MIHvwKtngejRaeyyfsS9ejR4ANpiCmq1sTupw2mybx28SGLfVa6NZe4L_owFM9-aTUU3xz-MMTKabc_eXsHEe5gsLwpPQpihVfPOVrWi3xZSzZ7VwyoMiTCgxaY7UHIc70Kiybn9VQsRB2gHNYPxdDXwBC8TCE2Z_gYgFLN_qOtta8Se8MgMT-XTm9czAWWdgK_VzNLDHSH33kT59T0CIb3qBU-_06crv0jHshBRybXouE3V0K6iTQ8UwR3oI4gYg4Dxg1Whr-Z7l2-Qp170C-y-nbrco_juN8HZxLjGmndXNHZPgjnlKPDZ2ZlcfBu7Q0ywCIkNNNXgAqL6V47zmkluwDN3vjXA09ar85hufh3wzyiYzpIItEAosAY8d_1q9mjqrygM8YRs5rGmDlKjesR_2DC386HsQeZPcuIy-wYwa1VcaW0GFl2N74lY1JjHmNFadTrnSSFnAb78
      tokens:
        - kind: next
          row_index: 4
          token: BMrlPY28E7xUNAijeB5aObAKTioJxeiChTfpFonYhyo3ST8TxAuBv1FTh7LOG2rTqY-xmLMV48mAOXcywukFgiR0F-vYGaqZUh8TpIfT66OjiDvz1l6bWLJQSdp_9W5REydxeBRLm-v1SuNGdcKmz39Elqut8NV-X7A21qcNB6QZqgCFEAcpNPEw-eLm17jvsgWoaZfCtQuiwl6uWdEc_3vs9JuRh-WFkFMAEkA
        - kind: bookmark
          row_index: 195
          token: BMrllnXlQoDy0IknEi9LqV3KQzf7s77ugmkcznkd5ElqiBGmdhhPPZUydWNTvMjzF3BUMyYIxwxKVUqlmrJqx0DA5AgVOPOG7HfNcKRHR-E-h43N4nu4gb8KpeJ0b__k_cTuHsAUxH_-Qnt4miTg5Ft2Nt1LZbZYpFBnynmxFzlof1DNz0wMsWJSyZYp0FTh_HgL9luconGE156nohk9xgf2SfUuzpdEJWbtgQTrNGm8DLZYG5CZct65xHcGGydWnZO8yhyK6nVNfx0ZMLM9Jye-_EapfhCYpDGToGe61tU3AarvWH_SCJj6vv5gSi1CesubfmtQ_WqbxozKlemsiHOctYjdW90Zsfs49LVPO_gF1_8LM0t-ELyfvdKrq3zx8vb3oJ5kdY1ti04oTDd7qTbD8Hgl-fxZ4tYeiqmwEc2iSzRv5lz_QJA7Q3BmDmAIippyp4ONu4U50zYIy65KZTzpcPHMldY4-IALCaJ7Znln5PzH3QF4IGc
        - kind: next
          row_index: 407
          token: BMrl1fDH3pIXTxDLyfcagfHAIg6GpZqHCxuovFTCq8S_os0cjqE00pcPFs1ouW5s5AbSC9bD4F97jqfxc6aBy22TF-09GpKU8AI5ybqQChOaSWBEpbJHFezkCxjqWx8wzf0rW29E76A03ME6k3OzZh_7Od-NM9cuWvNBWYMDB2GcrH4ZxzGXgxKfjBWc9dUIujPWqLI6DZrGP233MOvWWuxAiyFWS3B-JHICWMQ16mmExvXh2iE0Bx2HQeKcIYazdpJZ2pvCF24ezSdrQcYDLbsrp9RBZSZzKE3V2B0bhJ2duf6DoUSXsMuiUFnaYn_DNbI
    - query: otter
      order: oldest
      sources: [unordered-untimed]
      rows: 6oEzv60_VOa8q3yMJUEYMgkXhGZ6znUqk67T6eUE9c3d5rQ8EDg-j3VoELtRhKNU5SxZBWjXZUGszMieGCfFIixEveI3gGyroE1OLnCbGHCq9HhIvxhp3hERdPTw1QF0G894fNJAamt9Txq_5EhZdQHvZNBL1JCdw2YMh5bi15mvYaqYhhyFIZ4jBUnNgLfGRX77MEMPmWVJCt-QZrd_7aUB3YSmv6_fQ5l9LqVhoyBPd0gmTDt8SFuI
      tokens:
        - kind: next
          row_index: 4
          token: BMrlsxX00OIjd90CrWwIMGozf0iCa37e1chqsRCKkVc7PEbpjyZaJSByGH77E5VRpDh0jhtuVNvIMtxfNauLEvEzoSNks9CQ79TFt41gUHrMOhLq64_SAIaAPgiJfrQiiH__aV1oO9TPiRV-vVSe-_BsOtjf9HsY7xqBXw
        - kind: bookmark
          row_index: 49
          token: BMrlGO33EP2zJqa_kaV4d3Lm70uYlf21yrAWHCpwdRz1HpnE7aAcdodfzoRpCJEGvnM3rEB6ZvBd0W2ocd2zfhtlY6oPqAQ3KGuSlBZ3_bBu9k10OOgZXxOGvlPKbVN8MNcDj4nsCpDbvGeGqkEMbC1QWT9Vg_Q-PcBTHg_EQAALvZbp9kSfaPXl_XNwmycaqp3Z_we4-KcbuqRYhauU6FtUQRvV_hEr27ibGJKhgzt3R_5wREeg47szeHax_cKlA7RFS3uUsxJ03XEN1KFLHFhiLE0
        - kind: next
          row_index: 103
          token: BMrl0Vo5FumREGnXArHkNx34O2RINMi12KFn-stfHWhP4ZjzIceJU7EqNHXRvncWtalfj_fWvG98coM1ZfqJD3ihm1ygb9chRcHCIehCaho3z-F98-HyXDCNadur7F8pNbYDdBVROY7ClIWoUvdkhldNCygb8Rx_jHO4Tepz3l9IDVJf9TD-g2r2lMLk
    - query: otter
      order: interleave
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: LCJZuIhB3NhKSFt8TDgmtRwEwU9lNkg0WYvN71AXTOWTHWd0BPoyVhLql9ELVoQ5_fv6SmR8AReCOripJ2sLi3t6E9Y2HF8E7IvLQE3Yj3UB7ad_Zr-QCtVJmWMPq3eteB5ptVH9FJ7Ylmhg-t5O33lbILdDSxTjENSytkiMOig-ME77RXfGgLnNEDBU4jQ8IZSXSi-Bj8LlXPkG0Q44zjC3A_D6udkAYNMf5ha8ct5r3dyFhhqY9cUEvKTeEsOPGzi7oM9Ly2s3VA6KuePd9nx-Of1CGsYa6emv15bi7Th5Edigz13WeN4lW3F1JFZiA9Ne1P7XCsAmejcTYMw2k6Cd1JUqBLznZNHvdQZ6hZZ0xRdAJqzKNEj8JMtXhgwXhZMSuACFtOuB-vq1i5XPjcPY_oI_MEYS5Eq_TxhGt9amJAkXMgfN944ssIAiY3oTiH0m9FHgiokq5XE8vouGQp0f3xzJ3NyKG8F0EY1QTwdPER3hhpvxhI9HwBLvOhyK75QQ9bm9vQ39yq8K_g4mmAhBLGo2B1CqJUyMGHCbLn1OoEq3a8yrgGQLJfr3S2EnNG7HtILzcjZoiWIVl23Vd2rTGcYdI3VOvexE0_v6IifrkIJmD9CIsYXNVdeqnb3NzZ3iQoknfFGCiezMEz6oGsZUjXOKrNyMgphVcTnwz2vP5fbFDSop2Dj6BWxZ5SNUCPy_glWqVFvU
      tokens:
        - kind: next
          row_index: 4
          token: BMrl3Qq42F-xSH74XqcJuifC0OO8EBcfyRrm9iYNpD9Vz8nKoDkobz_kW7Su5ki_xt_TNe02siDn8axDk2a8QKatkm2Gl5ObFIBb3AHp88Y93r_TDY6O1xXDW2LLJpMbvPLxwf7svKgLUJinKN1ZX-gfOvAbvg91Iw8j-jk2K_NhmJjNvn2NTBSJYUQSzJJDnUgk1cyKEelWzL9Mp296Q29t53YHZpoQPIt6iyJejP2cOOx0inhZy9ieMK1vGq52n5mddmSiUvmxere8Lp4MA6q25YK5-jI13uaX_hk1AMSndea7gfKW306zGwZhtXXi1yRYdrveKQCyNcNfMfeouv43fIZ8BeDFr912
        - kind: bookmark
          row_index: 143
          token: BMrlBhK1ekIePYjO5RRptJZq8nB49ssng_CsFTyieOdHPJNL_RZoOTwGnkPd_yswG2_5mLSw350KBTtXfTMxgvJEPjfmznV8WxayH8-D-nO1I6j2-t_ea8TU8mdYbbXcrrSDJcUHtCwWPosSelKJmFy_-1wSE3zPx3P69xbPkTuex32m9OHjcKn7BvkLCgTDs5xUSXmgBGjBMuGZXOlw5WcQqClHcziA_fdr4iEOSJBRgFioHAbqc-4_a1ZY-3P6D0q6VkHOVJMxIDyKJUbVJg3OSE67apN3jvUJUUlak1GEn5P4-Cwx77fwvndOffiRQzBZBnXmvmQqm8JHEUHPmSY9b9IBSuc7sceuRKVMyirD0DoLdHzj5_ulr2PCqyIljNW_17Fh1iU9AKzlZPXPqziSgd0WVJlX6-Alxpn3zlmkfA_siW4BwLixMkbqnipej3dEE2ADoHpuLa26j619eP5IAnSlTUJEJeziwpUinq-Ey0ez9sULUIkyza_qVLctsRg0nHus_IK1K-h4LM2Pc8KJMjvDoXUbUjV_QT8GUf-1fQjcJ3CPbZi6frKOPBThXQ0HmlBXxpTxF_XJxQqjiInciDiB8k-DzJZHb_b4Jc530FCNZz7899JVoo2W18pNvtkjV0wexNAzKuWAiGMoeJGFLu98FJvnwDAk3Pox2frFrZkfpCwRh82Dbgtqt4IGMYL1oh2YYvQ2D1azOwREovzmezSOOTl4yl4W6SVD20GCt86TsS9omMfuADSIX1J2sy00RMfl27YcpIFAUIBpu0wLz_UABokOHEjnfBwDQ9F6OctqWgZ6RPYuDEnmWUxwi9mIDUgZ51IJecDAPs5cJd2yg30VB0wgWLNuR5HTllHXw1EhGklPmZfKkh6H5L2ro8xV2oGD70Pk9yDMjOcBu3FrPtg_bJjhxIhsBQdKm49xn_AXT1xzzlslEcPrWTuFrKpA4nZDroEooO5-Xjs3VQPdRSf93aErngZHoolJr3dzAkgknscFtWoQhL2H9IBXVWLudoSQAFvkOpGhiWcDKqX-G_3hEzmgRmfcUXxIOwy0V03slNqOdSUW-yNw0Hfk7zJKknCnmm6UZ5vjjVghFSHkGRfz5nfRQ1D7d-kU2bVVPnlvuLzVWYdkmTAFh9FbW7oLwyCBxcDIx8N4xNmASDM3EvqhyTzlTp269_MIh93kO7RSuxQ3H_h1ZPDR8thIaoMsuBOF3N_HB04M383mcrr3yTjJYoJueW2qwLn_lYsQinvcfnpghtBA_RsOxA
        - kind: next
          row_index: 298
          token: BMrl6rrLjV5HQqxgAJrrnVx28Ii33JEjPFDInriU-TounXKVMqD60XP4kjz67tj0wfroHhKFG9_X7YDDbCXfl_T8x4j1mSBY9BmJoWDixc4dggqG_mBHVi5W5OiVw7yloP6billjpM_Eq-WxctqVaDQgUBNktSWprlhmnUSS2-Wc0OvL2rdlLU23odARWLL2U96xTESGxk1CS65xkcSEc_G3vuvEENn4nS5B9o3kjP37uNKOENcfpkGd4HhDVm9wLbESkjvC0pY_FWhH1R14QPtNUlSGi9P_-dlYKyWo5ovhIhEJWZs_zIamif_xnkaLdpR1_-iRfMBmPOkJkSQrFIhi6RtgIA0viZDpGQA-YYmxRazbYQ9lNDzXBfIstaSWoMgZ6PB8hPzXCLEUiu2hXThhiae1EFhNcktjH6Nm0Fac2WUUuhTj8Kdzro0iQWaOW7zAtIP1MCa-bw183k6v6Hzs_6cmJSpU-IiVP1x-WQSjJf_f18kSdpDO9qMwiz3ShU9JjfSmduHW9HnuOviO4CbWt-SttwGJ1bbsX975dLdM8GxIx1Rro8F9hqXVSqd5kE5bdV0idIAT-KL_tSyElcJJzksNTIy8MdUfJE9YfNDBtGruX7QSxunNxCeDkBFt5cM6ygmVaoOlFbfOPqeRf1mP1buBVOVQUnxAO2Qd6_JzaRt_RXKKKumTLoqnG-OMV4vfI7qs4hIgZY9DvFoGaRoHC8XgW5yALquRBeg_jDjjP7YmJWQ2P8Ym4iopBN-JaE2mBreIgi25ELbXXkUNt7GwLxX2KKrz9CNWorcNBTE7HwDBUa9XBxF2_Xrfpmglf3_rrnnIcJnNId7gFn1mISGyXMZjqzdNa-T3DXX6ysmmQ3BvGFSlSMQe_MC_OxjmwiYwT6xw21zqgnGn7KCvJSVVR7mxeA396GHvb_zV-6jJcJ9dkHe40o1g9Z1-8WHCju4VpPy6V18ivwyXPG2lHIhh_57CJ7OZNm9bbvrC4JbCNKRbsEMMBkIizKAvkeGiV0qivkPHddPagl4uvJlZcrwiazaI3x99tWN4f86Am7j0wPbv4dRR__mcgRd-JwLChrTKYTSASy9efvxon_nRpCVKBzN4W-q7WqmJVCiXYE-Ao9b94iET1aYyQl2_H40D-kExClbqz-Grxti5gGUZt7F8JpSfgun9DR9GgSUVTxvbWLDh2pqbGqm7imEC8P_0SMmBwaZFYffrqm9xnOZQDuXM1fQDd_4y1VN9juWIPopiQq4FcAlvuMikv5_ZqyJUtehYpU004yoclifR8DgNMwyK6wf4CA9ZKn8bdx6AJrsdtCx5eI_pNCXJ5wRcp2gbXzJO-c0neTG-gE8TVXnPLnqvh8yz906NwFPQ4U5Mzivrf-yydHKrjy05lzbYKZpFFnhsK1dUN26ZhoY1RMaHiz65HkYYmyOF2jQ_SMEeqmpU6039B19HpLzF4ktX9FE1dtUBerKNBL95X_fL5HSdqu9eK6rB21RMA85DwECiW32JFFQGlp2N7SZHo5FigXnwmkFwVGqTKefWsciJeFhdVU7fpvTaP0I_NrIp8j2kdjCnbIc_7Eu-amyGfSYErJjx44ygQqUZImYrBwhYF7ADs9ek3tNqq7Lyh8R199PEfyMwuVqut-tHhQnDLUzLxzlKH1ioZC6NNWkG_lRIwCAc_vI6lywMsFv6SR09uckmSFXXzcZ5VeQNn39_Ko42PFjkCVuXtMQUZK1pKYYljnG_9bNuGA
    - query: otter
      order: newest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: WquIgly_vUVFCPSFj6t8TDcThVgm2Dopd0BPDSgpyMoybFrN5fVhvPLql9OKQ5z2_fv6nwSm3YknXNQosYCI3iUBzZ7aD9JmkI3Nnbfrd_eqVdLzZr-QCtVJYdGctImWMPrTME7HNG77d2EnRXfG3Vl2IVS2gLiWr3nNJfBUQL4jZoIZcjB1o2vQLGm9yF9bhBhhqYmA4mQQ75yKOhLvwB5Xkqio_g8KyqHg9F0m39yK3NzJiH3xoTYa0fY3AiQpsIuGmv154sbivoMSh5hZE8YSMEwXI_hg_otXYMPYjcJMXPi5w2q1-vuBj8tOCFNEzKJqCduA1JdAxRZ0BLJFZNHvdQF1hZcTW35Eejq_4lAmTxt9eNCs3W7X1PamJAz1igNeA9EdZi6KGs1COffNVAx-94s3G89nF0y2Pd9L1QoMi7GzTwdPueOPEsTevKERcta85h3hXPLlMfhpvxhIYN9HkAj8-BSiudD6A_C3zj44CqGH0QCbSXkGLnIL1OOiiMtklb33SyoE5O-tyrgGhglmEN7YFJI3H9tVTj5peBetSxdDq3veQEJ2vLipxEIi7IOr8EHFfFGCeCARY2ieE9t6R8zMi3sLGsTOAXZUjXHW71vNWYg0WT3NBWxZNkhB9lwU5SwEJZLCNUhKtRELVoj3g-EDQ85r3d9cUE6e7Tk6UqznZ6hGkXMgEYJUyMq3a8VO0_v6Ez6o
      tokens:
        - kind: next
          row_index: 4
          token: BMrljYXOO1rEmvn3650OCyQTBAPRDW_fcPsniOJS7hg5avjIXfZKo559-G_OIYMj4JdQLanrY_9JrZXxIumT150tEsbh6fHPff0vyIIIt0bYN_yv3cE8w1QJlI-cQP32yYYzZi42vgCWbHjrcO2wEuEcbyXuiRFYg3n9r0Fyog5Qe43D6Ef0ePiKqunB8bdr2mSEGs1reecHDk5DAdQpcLKNyP8LJGWNxpa3gXQsUyn2rxxv_t8yTaUT-BtwF87NYnahUOE1hN4hX2MR4gVFlgNDmqIW-jOhmGKF
        - kind: bookmark
          row_index: 143
          token: BMrlsYqrtLYsYhDveKRiiRXDZEnpdihbHH9m_EQOVdkPmdVCcSIt18S6_MKi2E4gs657OM7Rg5y_iQXYzDAtpKVoHxokFxJ3WCJIcaGVCbRrNbXKMYMdq0z3ecoK_GM-LKHKVOU93Uh1ig17ldHlYGvuszxqX-tiWv45CnVBZKRjfDmqaMsO4KMAUkvySV2yI6YCOHUCDf9h9ctkFAgrSGLL88PGyuWkLnUvlDotUIFQDQMjTjM87CpFhKTPJS1UJ5UmJV02UosQwJ7GQO8Vd6O6r7t83m8vIjf6pdumaPuNne12B0AQbMfMNRN8IvdhRTWgYCIoGhLVaZMBU7wkr0KH4f33OOgADIJF6sDUmiO-3K8OdKVSsrOOpYoiBaPEui0rzbr5JWFFbOUrHC9SENgvBL2Nm2Z-ea_MMzZpfVx9YIoiNF2s5CJjWqfVijRjr9jK_wmMZD7uWfzXYvynxzqXDQVEJhaMMcF8Ck8plc2KLSk9krzu2ZSdD3RdmF32FWICOQjwlyaZPA
        - kind: next
          row_index: 298
          token: BMrldl9KUhOrWM0BWTSDIRKnFmY0ULQe2qY7LeENa_RVstXBpluTTRVwRGUepDLoMNZeKg6jfLHl3v_kOx1OyWf34C110wxEdBF-OGj71T2U8EPhWx3sQj8bRRNpyiOhu6kUZe0r-py_y7HXsSHFugRNLi8jgfA0_VzpwUMpjSzIxezRM00jKSgjKOkIlaojW1ebBmmFHNlb61DufBoZC8LohbCs6KHHaVKUk8BtOnAqwwUPpClHha9qRScKsfQnELnRmXhHupSvrrugzLPchUoXt2d9DZVhG4L_T_1gHwFX2Z_YKV8l3RTh2g10Rnfb1Hc_X0G72kNJ_uy-67DPdjLelg
    - query: otter
      order: oldest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: 6oEzv60_VOa8q3yMJUEYMgkXhGZ6znUqk67T6eUE9c3d5rQ8EDg-j3VoELtRhKNULCJZwE5SwU9lhBNkxZBW3NWTg0WYvN71HWjXZUAXTOGssLi3zMR8t6E9ieY2AReCGCfFHF8EOr7IIixEipvLJ2QEveq3dDSxeteB5pTjtVH9I3FJ7YENlmhggGyr-t5OoESy33lbtkiMOi1OILLnkGSXCb0QGHCq44zjC3A_D6udSi-Bj8kA9HYNhIvxhpMfLlXP3h5ha8ctERvKTeEsOPuedPTwGzi7oM1Q9LPdy2F09nG8s394x-VAfNOf1CGs6KZiEdA9Neigz1JAam1P7X3WCseNt9TxAm4lq_ej5EW3cThZF1dQHvZNJFBLZ0xRdA1JuACdJqzKNECFtOj8uB-vq1w2i5XPJMjcPYYMtX_ohgI_wXMEYSE8hZh5MSvobi4s15mvuGsIQpAiY30fYaoT3xiHzJ3NyK390m9FHgyq8K_giokq5XwBLvOhyK75QQ4mmAqYhhhB9byFm9LGvQo2B1cjIZZo4jQLBUJfnNr3iWgLS2IVl23VfGRXEnd277NG7HMErTMPmWtIGcYdVJCt-QZrLzVdeqd_frnb3NkIJmD97azZUB3iCIsYQoXNkn3YSmnwv6_fz2Q5OKl9LqvPVh5frNbFoyyMgpDSBPd0op2DgmhVcTTDt8j6SFCPVFvUy_gluIWq
      tokens:
        - kind: next
          row_index: 4
          token: BMrlrxkFs2vumGnQPwgVlQp6i6Z4KNM4m481YljJyrgeUJ6mAIC6jV_j4JkVXznBRgKw8-fhkNJ4NTz3fLefdJDY8FT_FsY1koHUnFa-J3tkbkUulHUr0iW6OviWUGi0BoUOvayMI48pFQgbnQ38MHq8EedY7wtJhl6DVlllwf5mujYlGbcY6VMhDOPipOD0NaOQotMG-89i6SEW6FeAvDR20OYk79GX70W560fgPRfLJio7kavCsQPDSodQwkOrE2JDN5s64Mg-2pgjvium_JKPmb5eQ9ooOzqSQi0n3c_n
        - kind: bookmark
          row_index: 143
          token: BMrlgUDS3PUjlHu6zZLzP3d9DqGgAvuQtrTeuXO1wGscDtNp-z1kXf83nK1SpMbQWmi0VYWdwRWXmuGVA8k4oW2nlMWDttzwAAKeg_9UL_JniCO0UNHUzGq4NpySmMP6fHUp3VNrULNEFWi4aJwpUqYSwQuCuaFaXh63tL-w6bsf12vddHgXhEACguAMbK1zS6VSMXmbLeTVdn4VKWReYzYbjXqig3pMxeEDOrqHDh4H2vT2ZuB-D1rK_ZhO4zYYM2m7ge2EiXqcdRgO03pGwA7hAgz_xXk3lrFiQm8Xy8o7GV2ToZfmyhBcNZtbdDVgoZZcAubOeAAwJcN1Zz3VAjwo2mxA7YHOkMSyD06XsdliHurIUPJcXUMOPQv5uZ0sDAVhGDD2yWAGefEYnSCDga-CkjGbq_6kbqoR_0fuPQltAx-dVUMN64hnIjUIBFJPnm_ZJdDgh_LiSX2cbZCFyv04EDwiqAYk_lbAIaUmlrxXuPtfm7jErmj6x0yKrlFdRstg5zzo9IvISFh9Pk6FzGdD_zTfdqGLcMgx45n7CtSUlsLDHmI
        - kind: next
          row_index: 298
          token: BMrlAqrIx2BIUPofeIue45nVEoD9n0g-C_sV-ZrD24DRgg9epjlvsWKJDiqIYf8-uc5lPCUxOPLtQC0a9p5FxaafllVM1kiI48SmUxekoqEWkIMyXw71OYiKH80KRY8uKqKxijo6UblYJP3bxA-0iREqnTMGPQumeBTwVNlJBrHxvLASgJbC5tNeJY1YqjxHDVEqoqpp3Zebf1kxpGsWM6WqNGN1q4c5s81BIhHsoaoDn7vF_j9ndHYHXRMInoYk8Ybwu9KiaUEGt-2VDxh1WsFmyqjGKBFqWIpEeqCaBVQhkR1j8GMPVEWhtN_oQ8xCh4Ng9ph5q8V7q7zRk26UBKO7jVl6pLwRgoI
    - query: zebra
      order: interleave
      sources: [unordered-keyset]
      rows: qmbpxMOv3IAV
      tokens:
        - kind: next
          row_index: 4
          token: BMrlewT0OlDkPNad9JfCz69YeudwDLcaIVdzz_IonrSlJrBWw9lTx1F71guIw8BImhNfrNxo7dXxBVhiQAzi4skuZ04wfxAjvHuqubuszyo1rQ2-YRWpMHoU8b5sxQK-qCQgRBablzQdgknySOw789_kjlj2UGZUi5fENLtzh_dei3rSfDUM0V9rcenymz4rTh4XgpgqePPOeU1IHgt-RmvNXPoqN2kCBjP9pt870hJLjob9ViUZJFY2saEGMnvqMhr-3MaOyJy3mIecsJdOPHNkEAPEK3n420hKBglRMflnbd_7oqsACm_Y6NUHHrZxRNhnJ2LWaIIz-tGHM6a2W1BQHd3VnrO1OXq3t1WwIsSYHZ7dgbVmmxxdMKi7vdGOjWM1Q9LjGCpgFtfsSOWhET6UnFjyFIyAmgO44brks5qNSExtoNm_DgMEyw5-fr1BQhcQADxNufeuLQ5umijluFsJxoNcYZLXJvOWIioG-64vqmdj0sEXcArlF_Ayx_ISeW5Xd1DrfVnCN_oJ6MSrIuJ-tz79VmXKLE4s1_l_-gFT-WBnyYqrEGUE-XMj-SbXir9j3DSxg4kwpkGEgCvZvWkIsC-soS_4fC0fkUiO_icjob9oA7nk9gccADdYYe8WJD6UhaYsMqqlzHoEOTWjtXOQ44LemM23g0Y8fPeUizWL5mjyvYYZfX9ER1Xeym5Hu1H73Vc4coydZS9lguXJMKmk9YUB0kOVNFpjwy043qXVWK5qfHL5nCtOGbom5Go4wgAbTJtSfe1ufOyJt9irUKrzASWZQ5nuxG1lPTWGS6UZT9o_XPdugPYe8_EiJj1P9DQLE0V2SQx2yBoGP9Oc7UXN8oKJEo-vf4HCSgbUki0fEzNrmkYtfEhZ19XjQ-V5EOwcB0ezodfke4IaFOJYTnLCtssEfPvAxza-6Cab2bjyhgZKk2Ge8ftmFr-m95RY0jEHZAZ3NnnRhAoMvqlyeXLwi_dt3YTl8Jat_tHfE2Lf1usr1wN5jxL_EvFfUD8a
        - kind: bookmark
          row_index: 2
          token: BMrl9rClLaYdYnVMrbvw6_emm5nMIUN-nwLwTRZotKHkxp6OQMXviBDo-lTuuHgyvFaxKKtFsThhP0UYQl25JbB4p5i7MBO3lVsr4TpCOnAbm9t5VSL1pt9L_EPfgxymXv_xpqXvBvyyJrOQDn_8hHMr-VP5i3TizefjglqmxzKJPbCvCfxwFBLhdPOsBa8OvmTx_26ekYhg477LrLKOFMoJSoHCEYCDVE2e_YkMrVPaTlRwOXS06z3aZN_kxjPUzKVqaNxmTHJ-6syfb3StkZSDco88wWMnhqSUMvd27kCF4nK0ZkPUsMAIcXdeIDTDfe9ca3yDghbRFqbUq6ysGofkfDnJLIr7gZcM9FDEofHg0SNXMJdI8apdlAKWelxY_zRAcm-fpTPULpFeB3yPD4Bx-NxgRCBI32lmpG9Enk_L_OkrnbmwyX-brrmo3I6DRX2Q0c5IIlMGecVjKqGAdAur63XfYu2gUjBByDhNbtD1gxKp5fZOVA0MDCUnlnL1Sf-60UI8r_bPa16z0_d5UOoVWU0_nSVM7oByJ7oy2pjtzdeVQANhJRayTC7JstYSPDQMeh7rNiC09vRacUmInc3ZFT9nG94ctxXi5jcr1yMQ4a4nz8yvqbrL_UMPELC9NsCqTkoryjtV2XsNjGcrGcu1hEt-R3b8_ZN47P6p7EqkByMA7l_fzxB5tdgOstk9DDOF2ZUA5owbJXub8HR8gUcFwchedosw5J0IhsbOYWtI8ytPPqLnktKjg5l6IUjF8evjki2tc95Yhoo_GHRpquMjE0osCEJQ-N4RNBeqT8lbxuVESqXRXf8J1Au3PEd32ndfE2ZbWvk3G1_aTUdF6l1-H3FMC_-TKFtgQPw5dzinsWK6Gbl2mIsj200nwhcsxZvmy09H3Ud5fbVSSzu1aQOMqn1YnNDq98fvWmNuQjQNMkiX1xJf_w1b0-uPK3oz8jvrLajtliiShUJwKJBE893bz6J0_GuHSv_tA1OtC7NQGwvjVWn9xc_68v0j8iORUY8X_wWm-jOcgXHxsKxHRR63uTI3LPThuQely1q-ZDnfyBofwTVd54uTvJUPsBQ0OoRdBr0b6CaKAFvRwGGG5tIdf1lLuWbtJlTa02q6xy1EhdHvEVisQp3xb6hIMZwkhtCUlCFugeRyh6THSjQsU3xX8JtzCnb6AyoHKwbORu9SzBEiYl3pbqFFdrAOa8I6Mbm_MC5_aM_iguH1CFllzwXirWCX8fABxfAAeCQjh3rODbkwJv4ZMYMvuPZKM8eWOsza77Lh5lSw5QlZvol0IJ8Z74ZrBUWV-jSlXGe3zGiOMx27YC-ljYqVOhV0skqphNNQLVUJgWLvGoBqn0qcgd6gbQ204ahKSgdeFroi8vszdqygUtWPKinvuDAVx-0wAQpVm6Cb3BpV8dzJuaC0VLD390Wi_T9gibRMqJGruHudspT3qWSv0uW0z2SXHNDYnzRi-tzj9iUQZan2XgwxQRMLFG_JxqwbEZmNHUKybn8iivGEf6KNO4f2ejUJLWAPiovCkDWRgIPBTB0wJ4wI3Jefd0jQ_yo0YHRAg2VrCGihhF5QypFiCTp9cAsYHZgIZ98uOowq0uzINA5L8NiHcNDFjU3LgunueqcgN0DTjSOde28t95V7aEaS3RqYaAveYZ7VqIUDsiczxl3zb6X-ttNqgBvbl2egXVNymcA49QUFuMu4v4QbGNGcmonskCeL5iqJe4UoHAUEPBVqLJS3rP7gBgxYvoR5bRkKJfGQZaLrNCgk7lDax6Bz3lp3gTnYc3jPFnaOVg
        - kind: next
          row_index: 5
          token: BMrlXB5e55SYrugLS6DLV5oOjuLHLdmTLvWU0jsuEroPjKatqA_gn_kvz9wP9XxBnd6IB-nQeKIEXuBZL8-_E-K_3lGMOFw3ibQeQgAf5VfXHgFKKX-BQ_AcFbOWKlObVFNyNXXMA5cSAXKhoBHI8aXae1nJTXzm_FGT9yViDkVHWrw9D1B4er0CwTdNsPlI5CBYW-y8st1N_iwGZwhDGMKuY6iUdzJ0BavNv4zbrNpvB8FPU5TpnXogfdhMdTPiulwgPkiXFB2IdWePLP775JpRtpBHKG9NqFdoKt3xtX0u5rFlP5tgPnrWsZaII7H61oeESgUThYL5IEgQ7OChQfyjPfZBjEiOvkfiMwiMVWbxCAl_E_M8nxhYI_yR4VlnykuVmscu4caDMlZWSzn0ymGeSu2xgFHC9eY8U2l_sphVsvsWYEtxodjc4n1SZWZ5b5AwJC1mgnaLrBjuLT4NkiVoNgz9yKGqY4Wm06kmVFUR9a7VjY5uXahlbzPfAFX6QJd4GIfAAYwuY3Ahm_ltPV0Yy-WnTDYRMj2XiYqb4Bm0F928tqg06JVFh26j3HTdd7sKFTfqnpxraAyIcM1G7-uBE2j23cUkpBrw5ua9l0f3Np2vEPRM_FdASkst-Pf7vsMJ4yh1GendP-PyJ_FWIIKse4JrVIKElfTB0bjtIb59Qmzd21WOE_dU9BeIDtpVZqNfm6SNnMnuPkjZlQYyQ7rg-jMQ0FsIzGCSS6MuAzVQrI7VrMl6sDFXoPF33c_G9wb7qDjC1uH5TxURDIzCqGG2_Jmb944GRBIYJmaMhYqY7805QJ6179ZxPzaTFg9ZBYXtc0wFICMGe-5tK169egpBapjlOENxSp2DYQanqUjI8BlQqQmtRWMjns04nA-Ir_lBbR49hGmXhEaUC6P8jbU9Zm2yExoCNivJyHPLbpszEtiTyo-1RT1SMoAZE63a1ME0Znqaw6cKITmwFYHdXGu5IylnKZs7tN2L9RSQvembSkhod3kwTz1i0P8RQ2jd4cHzzZLqdrsCAzhSHVf7skBrTEgwPHGmsufrdukcOf2Zhl542dDhLqlofB_hZxzsKpax8eVY5rHwe-YVkikxW2E3LVK8-MQQeg
    - query: zebra
      order: interleave
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: qm-4e5bpHFpfxMOvwJxE3IAVYmOsvG
      tokens:
        - kind: next
          row_index: 4
          token: BMrlU6lQqJXhPHO1BeO0aG5jAxmkHqD_vMo9ssgy6N0JmVX9koZe5XKxhUCwqD8YGKqUFLlV0U5mHFAJN_MSmwJQG2bGGIE2BwhXppz0iPH53QGWNGCHK2YnD4EJzGJRxeE2CGAIIlAbhDe6Njc2YDvodfe9_NvN8Ox5IzyuntMBF-sBPJQHFP4pHtDVGM7tcV1x-MUaA-azoiJboZxLmDk4sEP0APrbeeRcRjvZygXpfDb_oefHstEZkJIClstmlytE5Gjf5AJXwqYzbxF2qeCYQ8VdG7fXW8FLL6mdmCT1z0Lh84IVWHMAOzetdorN6aWTL3WPROcSonuRnYfPQKkqqEIFZfxxvW8PITEyZ3pgR09IFng883Ip7sStC8wutT5EAdRA8UIDQmXppwK2ilKqiQG3IkIYD8gFPZ-Rg3mjb3zmgEFGgAKpLoxK9uLILpHdXU2ijeI2Yhrq1TM6s_UbujCDOjzGObzGBGAgG0ayQfR8U-L6hGjX1fRNWLeZivIZASY9c99dLYKhKMaBsBKiJxEudXJpmg3-9c8hwRoe-tlpKvZu6BUMRBCNBAhpmHxS0-4Up0EMRClFYiADQOAZ1NKF4twwCeH8bboqM1KZJ6_E6sFknRD2rOgKhNTCzBt_FosbJjziUw
        - kind: bookmark
          row_index: 6
          token: BMrl7hnjok32ZXR8U5b6VIvSZJ75aljfVmfPnbRJWEJJcwAm11VMyVtnHI66TkDNVfMD3L0G90EcWrRhaVJyKdQ5Qbja5sLS77eLBecVp1MyYBINexMDIOjauFNzkqnw9zNfGzTHRHSWPu3L2HFtNEVANqn1Ao6USJNAJ59BDNy56QyyOJs9igDtBcaxghUFVHecDCluFjdzkXIBIXikL9O9ERGkX_P-CibU_sZwVV5SRrGDod6zhxqmK-1vApXoo2DSxgs03y3vhmaoA_S01JdAW-l-sZuzchgDd7iNziKAi4m_oVtfrJBD9BflSlqB5TCz_ObZYcy8Wv0DGpnqdG5I9hjQMyjzkiQDt1Umi5t3yilHqGuUnJWqsayjipml2UVAn5Llfc3KWs9ALPsSMEiiBQbHJNRB2wzjvfnFOT4QRSD5YAsSM6F07jc1np4rKHNN_kAwUleKNDzB0ApvEflPpMF4SvP1IMRO0G06BcahA4FXozEwK7bQuPsfTlbZNUvx7BnQvF0_Xi_w4qqO80TnwVN_H39GkPSVpfvSKOhMcowcs8AvKMSCnXqfRcidoHD8bwqZfuF6HiLAJ0cMV8ZzPSQ3u7nGzEXzETA6pV4OdG6mgyrYbWZoYR6N23HlKf6S5C7KbpODGGkQ8cXyomZ4j2E5lJo6Yf7dGMzuv_BviZWDOsgdCWKOSkesLcKr7NhrZR2DGamRB1wR2hewa9ubvnidrtnL5QcSWbxmEBKEOpQ__NyVekoBw-MnK5s-pVGrG_H_yGlFB2pzVR1parYBtn0WjHSV45DPZLCrZpR2sjRT7WIXAj2V2R6YXbrYuCtNpzy-nIQshH_h83CM_3SQPWfq5D6FymUJhfirsLCDjicEnHYysBetpthOiwZatnwmrDI8-epz-db-_h57T3fOjnL2JaDmmJv-uo6jrgx3KGsM9oVXR4Kv1sT0OJmtH1-ss1pYi5BBabAS_V1Yogk1piO422Ex_OprSUSg2djuF5A26UmmHo8bp9cftPSeWSWGkUGe6tUijfSH2nMiZz_i_6STVRYKSeN3KzwgiXM6L8AKiBnJ56o5P1C7ksB7-NGVn1Wb7jG82Ci4fSY4EMV72fiFVKXgJC69W4GzeD8TBs2lJf-y_Rcu1vwPr29lQ2frzR7UREcVdzpU8GhZNdPq_8Kxvj--jRFA660ZPwkA5gNWfX17AGXOJWq8j74MtDDbku9qBl5q4Sk6KL-KJhdkR-w97nwNbKOE8xVAIW68IRos1AOp6_JCkI6EOm3BPr59wZWfIGc7-v4SEdYhcJ_ZdvPbClp3JD1KlLFwQKbgiVZw40j3OfxAk_anxFWRKqJoNTFD_FGmoDnhsm586OmEkwxgA5SHOQqNoNC_bLI0uZMK11bdq2VBNQ9jf6cRFCTOt76ieR_SjEUD_exi10W8f4Ky4YWaMTWM43Qfmt-oJCB9nPjhk4ief46mJrJ2pPE-JrnnSZJ3WB33tycHB3xst83-Os_A4esbykxv1UKvQGMFGjQrsmuODf9ceyB_iY5yfgvMaFazjoFxfbkv72t8NFrCvvYsb2TXg4WSSIGG3-UsGRtaghrRCTqYdiUAxwjgzGJtcONXzA-1eBiH4dZw_0k84fQMYlq7xlgdh53Gj0Z2ecfWs6jczS2DZJrjgkiDTmCSL6jFZIPP5UPoc2OGFkhXt73YS7gCKl2_YfknSEM0uCsuaJOOEr4H2vrv
        - kind: next
          row_index: 12
          token: BMrl_Hnku-Faa1a6DRxGfm2rTXDVnngYBC_2rIux9K-fOF31H3sAcaX6PxC00EXPvPrjZenrujQzIOmFZdKkSwQ38PeRMyE-BOm5uH8xiqzAek5O6Q-xzh7wNHzIxJK-2Tyc_wV1OPj-kX91k8MN2vNB8IXEepkjFNeB662e__X6YwZso0Jh5gbBUhOS2H3Iu_WnoZ5ZlC7_VMHZgk3KVW5SokJjcArkFJmbm3bsOfRZT2Wt8aES7llFSb3NUkl_G5Z3tTaKzZLlEeb6nMyEwP8QXm6XG4FjkDm8W80aZ2ZXeWA1oikf5iQ_x_9lgqVlrifwCQK-MOX2YL2X0r5VeMbovPJ3CiwHZOkJKQOpoMjTgyUEVnCk3FOouglxuyJeU3gU2r4OWMPuy_zgj68zjTlgzsQcZPJOqGjKh6ol-SsiLinq7VdlITI4dvtFfstqQUmyG4v21O1yj1r598fI5kIfOEFb5Kmx3pyYmQxquK_wtZ884DjYz73YNOeHwGnFg00gFNhEM_8XHI6shBcOSh8iUjktmHt2jy9vl9QlzEEU0Yf8BsP5Fxas7Vpc_qfkdbTpFLGI5mBlyYnsEeH_hK0QhjlbZzpRdNOIA5VlufAUCEL5ALVwmA5ORW8UiSWupjfWOgao9twOWEBAlu2Eb_s_m7r1i2MDsJhrWMwldlAp9MW63yYDuGWyHM0ADnrSYo-ni8rC8jmfogrqWDUEWd5Yx0JJO2O1RSjdSZ9Ob4n6cqa3YfZUlrgUMHxFF-VbyNNuhTma2xfa_vd2inhM7xRqvYZtpWfszqP-2-uzZ1rcf4G01hn9tuggwF63miPVIbpswp3ljQQYMs1wyG-vZCbcY5PbW_IjeUZn-vE7eYISvMX7leaJIrZ0nVFbJuNshe1RM_lxntYY28cUvwd_5TEwS2rwlECZmSKBWGYvT-3p15z2rTwi4zrNmY94e0dFEW2nqkdYUgbUbi53BCsm2p-WnGOjGf_-Q0nQnGKRLB6eiDBwZFySH364MY7NuFuQk0ASDOyFGfz1ctvTEtDa1eTGNL3mOCWjpWqxXOe_5b14rOMDW7OaGpAW43jGEoDXYtucd8QKAbNySC99fEABpyQMjEAgrONY042l2hAhaw8J3lBCeSBGw4HF3DKG4S16BdOINCrDYtM-0v9JXhxp_3Zl-aEjl9PUJ-nfub1aDp7Qw4LgIpfH5j58lvsCxcBE0mc_MtZ8o-S_KNkdfoViq2yV42B8dYSTrT9dmQ_9wPNpQgdrZzKBLOZ-CPPe-ThxjZxrsWA3ApUNWzYur3O3qIYrWyVhZJvdlgRRXGkScBx3RBScT5UIxTpjxGOHjMxCr-9pDbcVGmLvSAthzn--goYgFBHe0P7JmCjrng2Olrpxs3_TVkWGnWB_IBKgcbb_KDhUZavu_ayx1Q7rnZ2tR5qikeioKBqHrXKjgsWaNcilHAsDjr0y6M6_JSPLGwMKia3w97DlTNu_TWCJc4am2aUoSHLHuB7XnQZaW7sebjZwd-zrSzQh4lOVcObKkROR98QopjYy0zvGHMBAzQMe7EKatJiqCf_7QPY0TehzuwmRgfKkFajtUGzGNTU7IeB8j5oOKh5RGPH-65pPAwZOOOgEHbLNoZiWNPXQa4pecUXKCVIsTEyB3GP6mSYnWFk19sMswhu8VmlToPI-PcPENTzoaYvn1hQEUK2Y4HQgaNF-FP2vZyjcjyOsgNTv2NHfh4odNmgC5e7Lqi8zDTDBeg
    - query: zebra
      order: newest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: vGYme5AVHFxEwJ3IOvxMpfbpOsqm-4
      tokens:
        - kind: next
          row_index: 4
          token: BMrl6iLIaJFxjWrref81MprMc8B77eCXEeZgxCkVYLg_OyLnzaPdSKJJEENPeTsPePguuTzL6bwzyBnlrCbWvOcHdFJnCMHBpOtlj6MzeWvbblOgvpZjXRYYBsxc_n-196OZJxXoYma1qbaoetDcTR4IykeCf1lWahXjRPTDCS_kyF8VgL6AblGx3EqN_nF73KKIXJL8bosNsqz8mEboC01sMwMbeWV_CN3fMPtxjLMaXGe75fJd3zyH3C3AIlZyk4KZMnBrMk9dYbfJ5rMcQ1osgkcKjI0h6uzu27JT9aTlXn20fM_SFo4gydvy6dWQTHHp5YH_f78jQ6PpknNGajYP3brJYE3j9TtNKugskRIeMKdQ78E92J-KpLEYKuKeRntDHjxhuMzaVA
        - kind: bookmark
          row_index: 6
          token: BMrlND2adAAsB6IPIymNjE7HUaV3rgh1vZuO0QlNFMKqBxYhGFdixWWXLVGGwSQI59SYnfyVtN0n_nzQIS_tPYmxdNB_3eNuWy_9CknQNEcJBePCjroshcazwBJiwGIohaVWt8TbunRmnUPsvaEZtBPqe6rK6vilypI8u7VeG0zahHCSZfsNwgthdgd-z94VJW32QSi31OPXf_9zqugfLkjx-rqrOTJAjqLqY3skEcWKiKwkcNXSx9tJiuLo1IMUP-5PoB5fY1Kr6JcRVtAGJ1PMTLZ_TFmiznfx1vX90FxMqHZJ_4jkAKG1I-ejuiUGlrVDr5kfkLVnNqFzak7qX_DSjXqo5j2AcbyxXjArMmZQOfD_i40ILMGirZhW27bkMxm2RyiA5IhoWMPtSK_aGIUthf1QRT8vSIIr3VqgkeXOXpX-2JqvhXvekErkhot8SNYU7rdGaHoQBAlook6O288oiRDOvnTCP_p0YuaPGLFc8vfGoYyOAZjYi5vDDGpziiPiYAX_aWrxW63AJWOGQNW8i4PoPwyQHgpbzL1XHTebB5OqX66lYI0Rx8HzB9UcwD2qV930qZcJC8u369cUT6R1BwIe4DL5qs7VdzHbIIT5zmk2gozNdlEeTBXAtYI4EMm1sKh-u2cQTpiCF2C_nu8yS8sfT5HUgHylwfcePYuzC5VcsCZJuO9OHInHHAofuLE-6JvXVeQunvFSeX4QXSsk2DFCJz_q
        - kind: next
          row_index: 12
          token: BMrlYSmBZIwrZPaCBz7wCGi8LfRJeqgrbHzQb2fGFvCKJucD-IxIuXkWCq6bBEFdMzcSBipcjPQJZEQGWYYIEZoWhg5NLVKomiDyatyaSo6VN4t-NSuTBsWQ0VVnEigNakOVhGu0IElVvVj1AC7TpfZVJPDfw06Ullep-wArkMz-q-2bMWgqWFceePFMarKa5yzNVQRZDDuCkv5g5WwrChL8BeyNFlu6w1PuyoP-ms_IcRKkImgkv1wj3g27b_Df7ivECNYq57yNlVARvqqC8Qn-pOLvhfv477kqz_6KBlSgsXSdRsv-wf64AL4bt-kjRAXk4poqmbYHPKVhIOMA17Zdt7gzoL6EumkHmLAaR_sGZpHsNrQ
    - query: zebra
      order: oldest
      sources: [unordered-short, unordered-untimed, unordered-keyset]
      rows: -4qmOsbppfxMOv3IwJxEHFAVe5YmvG
      tokens:
        - kind: next
          row_index: 4
          token: BMrlcEPQC_csn0D4wuEHWYmgKsGZGPQ5nSev2BdX2emfXU5mpspW82YmHtCSnzd59Ami-5wTruGNCDYqhLe1zKQReH0D8W6h0pDo2sqoyjzz3DnndT2uh3e-mpZfI3Yx3Y5sl9u-qShY-ml-geMPHFZ7GJgsbHDwuB_ty3jF_pGVVEQmETepXIyp3ixm50IJabafu5cctUjs3RYYMJFlqedrXcTGWWgRx2MExHNIO4zK7rD1L86LZtHcLfVgUM8Ub1YEfbyHI3JLaW9fkBUrq6tD08jl3iRpOqNhc4Bb3HfiUhUR4fHl4fb_kMyRgMvdt6McH8hxcbFbjfyjWAE0MOpjmLgaN8lyUIq2AcXJfS-nK4eqqenp
        - kind: bookmark
          row_index: 6
          token: BMrlGPNEFLKtkagq6Wm8WMcxv4kODgWDcWXo6ZApP2Wc8bPlghOey48SbV_eycuw0Tn52GwSUREZPiSUvW0EQMch_zuUrBsXjgjB0nfiinsa9tatLdFTpaWkBtCPNVfAUWn_yFO4Dlq2Lml6BSxDxc8ZKHIEkFgh9ytM3NZ4bjTuFtZC8yGg2vlfSe04UHT1c1WBUTYuAzZ1B0ofEB3PDD-GHywXbyssTj0c_EY7orh-sKLfh_zMDfBexm38fCtianPQMQIa3zkTalRNCILBUpNaM7e1GBWVoJCMnSxQZrVGri1n1MltmhaMYQDQrfGOH2J8BLmEMOubLZLVL0XQn_FvApKO21yEyj3AejMOKcVzEd96sJg4ypXtl41AF7mkjcFdNNsUABQTnyu4wTzBcx6NS_zTvGPiWomtPXi2i9-uzHuFqZMSMeh26Mk9spw7H3DX9XPSyge_rhK5GPEKi-osuOC2Bafe_Wy34eM0FMd0BuBv6j9rUnjxvyOE94gq2A5ws7lqq7G9SouRTkX8Fc1YBLut9uKDzMLYfawoX1X2RDFCHFD4LcSvFzesU5s_XiqDugRfV7IwsLCJPWaeNygwe_vQpO8arM3mKFS-z1WYRAkGjyKPOmC8O2XcNMUP89dIsGB08-ZEFSFGKmGLRrOy
        - kind: next
          row_index: 12
          token: BMrlBS1pGRuzZg2AwJ54UT_P_J1VnUaBGVh-5WY_aHuxb6CJlyrR-BPj3e2fKFzYgA6JuUMah9mrYpd6tUuuUAtLwwSv9XMOnzPAEpSfQVp5NMgbXJ_9K4kwk0Hak-w9tY_eE1I4dLBd5kXkFd0b2w30Pl5QUbdsHs_xGSBW7KgpNUOmzI6M2yVi8ga3iBMvD5aZWD0xy2d66zubkBGX0ZUhpv6Z_ed71RjaGSnl2tsZfqHzFYF6q0FQHwwNSKpVGe9mpsSIdWOKpf7XdAQpOdZLA5zihxTYP7YmytbWjmZoPfyBH_dWYqPcrdPH8_giejGw7UnxWYJ1r9N-8Sz-OuJMtcY
    - query: zebra
      order: interleave
      sources: [seekable, ordered, unordered]
      rows: qPxStzPQuedkvFaeWIWH_PCQJKFMW5X8g49pkdRsUaEpffphFYFq00oaNR2xkoFzxes3YHsU_Ww6aXcebrNcIr68hB6QnUEJU-B5P_fy10PkHy
      tokens:
        - kind: next
          row_index: 4
          token: BMrlVH-iF8siyVBgpsguTUaYjsphpmUyzEsUzHbeOGWHtgun2iMjkO9WetVUvWeh2cO-kN2ocTgW6fVWJfyaIZDPehPu08OyxFHoFjrTKDr_8UcodC2Bw32mUsEidfMQ6mAZ91Yd2Z-XdIV0HtR1Zv2bwoWze8AN6g0nEiCYgFtETtT9612ZhgqbYJ7Lf3yjNoqWHmaW5SwSVJB6gyyyQ7KXULR8t3y1sk5kvYoTy9IpeTvsMK78q-Jr7QetAj2FM_LFqt4lsUVlXrdHRp74EvhifHXxttRm1os1zhdb2tQ7Z3Qt4U5XHQ
        - kind: bookmark
          row_index: 22
          token: BMrlaZVYmYILnt4Hg19uaXn2NPB2VslIFgpN_uqmrRkm5HBXPAs46JMJogUvm_VWb9a8U4-T9s5pr_4KbTgqG2WT-nDJ3bARcgM2NJiadIAHrFUR9IUfegI6hos90z7k3iSxhI2j4vO3L_5gkbxTLJZViuxKRLOKDWZYzWRU9MJb6QveGLFWBywoNUOU5mhdFodEW5GzWbeuJdICtI1xSnaYks5wXlKVbB60v4LHIOi64k50ZUjDY3l1pHZaeFynv2IiKaw14ryOFYsFO4ZKpGj-51QRBtAcqXdhOP2cvDzVB01ai8l4ZBonLKE6vhZyCRtj0WukhK7E3DJ8bIX4bYNlFcHdRkWcDo2LCbXHAPD7z9IFx-Xuy0kRvQSL6E7YUbqbDobQorn0HY-yhNTci5DeOpJNgesyL9yfs4MAfot8Pr12cLnmi72Z4R_DQBhLn4Z6Iaw0pM-9J-vWETvcZNMeyn9ehojPW4rZjepjfrn2kZKtOQI5iwgwyA
        - kind: next
          row_index: 45
          token: BMrl6h9issULZzttM7LVtaTM8ld-7nuiKPnxgEzI-Ev7YFPYh1rMAQTaLf9lXulGvf7nV79HGnYtA82vnTQ8W4VVHoppBn91ytITFU93hkQCWklrdZ6aZsyl8a3ipQVgta-5VBjj7untdVmI9scnEO-T-hq8OqJM-TQoujZMS67Ym3ehvRidd3RFtj-OLm7NjbawUUs5kdADLECkuk-o3Ar2fwA9O3-NZPFugFWRh2sXO4nrNv9fdEqFfEVjkooulr86r5ybgED9ORFcbVi6YQasJJeOP7gy_LSdAWdsMFe0IxeDWfyihDi87QFWXJK4jDIcVuHwLky_15bwmqdpqg
    - query: zebra
      order: newest
      sources: [seekable, ordered, unordered]
      rows: EJHynU6QPk10w6B5_WsUYHfyP_U-s3Ir00NcbrhBFqce68aXxeFzNRkooa2xffJKFYCQ_PEpUavFphg4X8RsdkkdW59pFMPQWIaetzWHqPuexS
      tokens:
        - kind: next
          row_index: 4
          token: BMrlPhiEnl-sOQ5m9oIqPegcdAjKerMlcxZo7UuYaAIzmPZNR9MBX0Yu31yHtzvHBjsVw-yxSqgupNWgWnHIAKMS3paZEL9NjGyULhS-RyQIPTduGIG6kHOtgKBLk6WvmY6c4Frk4qTHNPZC3cbLizeCxV-rOYfswSWIVgP0OUT5l05lBPj6mFaZt8Q3oZU5CLVIu0A4mszgGYaBbWbGhLx8ULGFH1vHohGJ3Rmwv3wMMQNJrc5b3nexX2Q3u3mJsabVTqw6SSJfLpn_qm1BjVKfEzyvi08
        - kind: bookmark
          row_index: 22
          token: BMrl_kiN0LROIlSBesod2xfnnoy0WI-LWmNRM1piVtybSZIU-pLOT_BPtsf1dz5C3i4zvh5fwmRMLEN156elV2quOSWgDm_h6mewWLYwEWeFMYOvGE3LyXDxE4Q30ghVF-gcmYjigaal9v7WCOEDrWkOr25BANVdUhzVxTTOFqfMaOxrO5D3ET0MNnSGPBC0qXe86M9orMOz2Nm2dQE97kfTUUX5SkHunktLMMbLrbkGoTjs0ZdmoWZgYmas3ZTl1yCC_wkOXuUkPhB_XjoPORVus0EShxGTL32QzvAtfFZRC0_a2qPPy2AaSrK69709JtMU01DaB1mwbYwkQNWN2FzwdRIkvmOubmu9rkutdQcveqSmlIeNYQlTEowJfVWswBt8LluaSfFzHXXIn_d6RCVgfmxwfqTPGvGo2KyBpEkkr7CXBwRfi266VSHEjcboJUBz7WjRhJrrSyR7uwRrXU0qfmlxxa1RWh650tBmrsekX6MpxhhHy59E3EWh1M-c-A7FEzfTncfZeLRiTw1-CQ8cvXozpsYmoLrvkGorOkMvcd3rFTIp38hVljsPrFbuHVfAzrjK_0m1vD2pmrWldXDNW9ZjWyiu-JpU_9Mel6l5vkMh5DfdsLHQho0nt658
        - kind: next
          row_index: 45
          token: BMrlxy2Qa_3lGypsXNi7hDOyCPAf6oqgFG8jEMkJmnt86E48HMbZ8UVDHA0N0hb6iCs6InaltBaqqnokRYp57f206siANYtMpjNnB_6MvsxD_qFXuLM_UXs4CfMoVDPmAHRaeerp63EYBwHexCw5bbHUMN-Ge1ihfF6yF2zvpYdRwJTkeSgK8-IN-wxcABayH-fsTdon4HUPZoRuy1gIGcNNEGB4SxOiHTBrCs-J6b_ye1bwtVYXebJbVp0qAjrVGYRNVipRcPKGgD9knEQIewozEv1eFHKnghv0idA_LgaM9x76WOmXaLZj7btD8-Fml6YwX_UWyyHnIoCsfQU4J7bi7jk
    - query: zebra
      order: oldest
      sources: [seekable, ordered, unordered]
      rows: xSueqPWHtzaeWIPQFM9pW5kddkRsX8g4phvFUaEp_PCQFYJKff2xoakoNRFzxeaX68ceFqhBbrNc00Irs3U-P_fyYHsU_WB5w610Pk6QnUHyEJ
      tokens:
        - kind: next
          row_index: 4
          token: BMrlhSdyWvGQjJbC0PzS5QYMirebFpM0nDkqvLaMc5kosQNL21mVxLXF9JCqSusqhRYkDyvJa5x9LtmQzyOtjjeqnZtLF-xhZP41cB3LmG1Q9h_B3Lg7_qRl6oSkmaxcQKhvJB6Rdl5Y7hecOZqaZgCx_qtDUKlzgALufk0GSx0kdGOusR9fDihCoKUnJ_Nxq0THfbg_gSs5h4V4QH5gsE7BlLgNxccdROnpcaGNAfM6h5zv5OH8NxWb5zAClslUVtTLXP45jXG8JggCBXRpBnoo7bdVDFHIyLn-eKW7o80z7zcqFP0ho2bGBjXRxcqRvgaHUHOP6ef2bDOL6zdl
        - kind: bookmark
          row_index: 22
          token: BMrlPORwtfNbMuKhixLkUS_e0pR6czrFfNscp2oIOrVFS8k0RvHuTeyySt8LGIUC4ejRzUAFgBv4gdEzK6VwCeAnszAi5cDbJNG8H2_xhb3lDu3GrGvFeSvSSyCh7-VZeDdgWHALSZqNJ0BAYNK6jmzPsTd3LBikIKXAYSiF4FCImhkwy8CulSY5cljfctECv0TJ1EbR9fnHGhZ7xmeUGek6nc2dbvGcaxGUqmf7NpNmeBlAnFiBVLHc3XRNUm6gfG_DhgFoNBsTUH7HI6PEWZgNL8EqUAYSTuifZH2uWWPm6OxsbjMVMB0-C09um0h4pMVX1Hqe6iZhrh5bRmAhZInxCMRlOoFtUChoFYwLOrEbbw9vdK1JpX2EMKB3Ms0P6wuy-109Pb9gTqREWSQhySOzPaFoJ5p1HAi-mdUS5cKdX7O7vnNalruk-_soE1VGTgjvdCmnw6a8ITJQreRMWsd3lPk5qkaCgnOFjyIkJqqaRnaBkaGX7_i9h1oLMPIQXQ3wKPIRigIDLh0FUSQ_UcC_EMtnTwVfN74hP2RmPhKE9RbeZA
        - kind: next
          row_index: 45
          token: BMrlwoRaZ-MJwP0p_JqFFpFztfceZSo_VoFCd0nXYEjLsYvuO4iTBT4DM5MAwl6_FqetQIUybXWyDcLO1fneFDhlfrVLXAlnXY-E8wy1r4NxEH6sRKHyzg03aA3OlfjffdwHIseadK3h1Yi4KYnxbmpC6bJHJBQnH30A-qUsRS3DwtyIZqQKG2qg-ch0bb_3-rWCK8jnpoVogt4xuT0SS_4Rbo2qY6ffSvxCDV2EsSaYHw_FBX3cfoAxZqASUAOWMJi6BXLMbZ3JytUg4fx8_Q8QIBwovUujjkcFqxd8LWX_b2Ft5JI28s7Jl7Q
    - query: otter
      order: interleave
      sources: [seekable-ties, seekable-untimed, seekable-keyset]
      rows: eAyvNOVRP086DLIR1pGWS_YkH-3gj7OcItX0CJy63wmkXMmBmN-dNPrLCj3iDvAY6rKtkgNtyPBZcSKwNwRfobLe3rAA776f1c2L8o-e_cqA96LJz_O4nTmo0dZ9IS7j0Irrag4NAcwY-hVJvGFe7ZAdlPkN0JYna2EFdCEBmLBvjdIWHoH_nPj-jRMWblBJ2t4khi335lQreGfXUt2Zvqh_g-qLTYPydM66V6E0_vwiE6S0v4ahule82VNVe1SxtNhlwifO-nvcp735brTPum3cjuqs4b9Bjjb1HtzpmjVEf-j5YyZDEVhuEJYoV4sp37uIVYneMjglUuaiTLu9z3OjNQeW6YXY9UMV6nqhJcauh7_73fyEmu5-WCTXXatQIqsUOMl8jcrNPwyMyW7Pg2fYTl6BXWuMAeb83VhZh7JXDi546eflDoVvjXYux1eiUtkXgHiI1MLn7OmE4aEN0-hJD_x-9beH5sYPS6MQLGclvYCeykdLGaIrU-CVmEjNHLxhDIEIWstsPpJZ4ZOJbQwPyJsDs0lqXXczkvxmsNIYIgvPZg2gYmOF3FNAn5eLaN8WxcB-fDGhbjr8eVJZI7Hy171maNS7FJEZWJF4OH9tHcgvQXNj9mDbxLbRmJ3DH9V5pGSfKa3Ax4soo_b9uav9hCdAyucWuC9zFmnlmNZHgev5sdYSUrKSc-HYZAk0GBJ9nDErW5_z
      tokens:
        - kind: next
          row_index: 4
          token: BMrlqjBeRiPPEuEveMkpOVe4eAAWCsXGkb0TKZxBlKdCjRGmw9u9nKfDpXbVNh0lLZJ62hr_lutYJryhIYetUBxjPcl6gCvg03D2xxjNOH7OfK_1FpdL_ZbZXj_8J4qLddpwOKAeSjr5xziFWEVWjFgvALT57AQQiZdDtYSmsZAPry1efIFTNQxmraEDJ7Api2r_vkKMBWCmpSEAziQuZnVXPRhBQz3gt-_aPTUnvKp9pg
        - kind: bookmark
          row_index: 143
          token: BMrlPJbFN7c78i2yQsOV2VJ9pZvD_7ikgckxLGQbDSCq5Lhf9gLbFGZooiFR9MhEdSWqXV_73dkVbfGpjBWlKCBqo-viRXrAM4YHj6FczlKZuh4m3d3rHg2yxLIRD6St44yoQu_nzZF-4SgbWUgnbar3_OHYgV7PrxGuS4t5gM1bX6Wiwc8oF-ASGi9GiXFL4d6562v3JimDQDpud2tQMjZH-I1pLni__2o7LQoBs0_G6J1K0aE3eFzM1GPFDDjlCPaK3ZdC52i6uBA4UkDEESlhG6Or5Fpur-DfE8hjQNuKMdzaatTVLfNkWbaNLuxoCRKtwUEXkzkR3vrcjocatmG3kAaInGEXpllGIrShECIS7d8GArKPw_c0iyzGjgaFRp8Uh_Jb8VBBJtGD3SpV
        - kind: next
          row_index: 298
          token: BMrlWPYfd7nsawsobDOtGGw-_FlBlYHD2hpdjCeJ3x0xvjE_U8RH0jKa9ZmcICIiry3mdB307v2bD8fZpGpU_e1RnQ_wx-msvQ4lIp06x3znhBI71IpBa4ocQGzhBnOtrnNxwhRviameiVgsDIkqYZBSYtXexZKn7b2xCvt11sBT3xT3xFuCCCvspmLgzvPPjtv_uEaKgE-vtXUv1mniiOOHfEZlJgYVV9moe_DKa1XYXslVlxjx
    - query: otter
      order: newest
      sources: [seekable-ties, seekable-untimed, seekable-keyset]
      rows: KS_znlW5Fm9zErnDuCsocWyudAhCx4J9GB3Ak0KaZASfpGV5OHF4WJEZFJS7aNHYc-Ur1m17HyI7JZs0YSsdsDv9uab9o_NjQXgvHc9teLv5yJn5NA3FgeOFYm2gZgZHvPIgwPIYsNxmkvczmNbQH93DdLykXXlqmJCeEIvYDIxhclbRHLjNLGxLMQS6mECVU-Db9mIrGaDoEN4aeVflr86e54bjGhfDDiJXsUB-IqtQxc8WaNXamE7OLn1MiIgHkXUteix1YujXVvTlfYg27PyWyMPwrNjcl8TXWCOMTLaiUuglqhMjOJ6nMVne9U4ZVYXY6YeWJZPpNQtsuI37OjWsz3u9zpHtb1jjZDYy9BYP4bqsj5ju3cumf-5sVEmjeH9b_vE0x-V6D_66dMPyTYqLhJg-h_vq2Z0-Uth7Yn0JkNlPAd7ZhZtNSxe1NV2Ve8ulahv4S0E6wiHoIWjdBvmLEBFe3VdCb8vGAeuMXWEF6Ba2nT5-O4rrmu0Iz_LJ7jIS96qA_cyE-e3fZ90d_7h7mo8o2L1cauRfDv3iCjrLNwKwNPcS-dBZmNJcyPmBNtXMmk3wy6CJspX0It1pV4IRYoDL86P0EJhuEVVReAkgKt6rAYH-YkS_GWyvTPbr35p7vc-nfOwihlfXeGQr5l33hi4k2tBJblMWjRj-nPH_VJ-hwYAc4Nag6f77AA3rLeobOcj73gNO
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BMrl8W9mJEKMf8Y3WDx1LGkxVyEPl23wKCw-k5zC2fT3U3RPyncg7BsWkZ0AbVoI3wZAUE67hodeQUR1Mp5d6yXBI1A3kdLn1k_W4yhgxhKEbgC6U_AEDcTHIITahjV_wpmXUfknec_Zq2Pxo9OKJSx2sMFvDuIovpkCViPkCi4X6P5GIWxORE5sxtPGn0s0GvUiOq8JiRB2M_P_7ALpt2E65JRskFcGtxhkklWSV80GJCs7m-Pbqhltvw6azRPxOLw
        - kind: bookmark
          row_index: 143
          has_previous: true
          token: BMrlsdrtRdep65RsZeKbDT1nHfcgDJ8w7EEUAgfrRtkynMmZh-ooQ-9Mu5UbU-nSbl0AOC-r0iC8XjN8XFLrNAaRpKY2WUnnIURCtMybAPD2wiO8xp4FiyhvxM57Zk4yZyYcwJd7OwoMmt_tWnBtu8fVHDPS2lAZdRpBwrc1wlp0GjfJz37MDpd6QMhLBiytqppueT57O1IMvftqiqAV1qbtBHv1d5R9Fb9vrnYViKeENdAbA91JuPEsDzcmQEn7aIXWRmTFyEhNi5rpZ1pWNeCxcAlw4KfGD3gz6ZYz9Tqx9neCkj6JpcF1Tpei3e4ZO4xTI6rpDgjLG9i5WkLmYYJN8q4xZdzIM6jB3P3XUvX3SDBTgKzaJomce00h3mwF3X19zUXFitQBLZ8HhbVSNWYhRn36A_g6TcX_O240JmVcDKKHhrX5muj4m6erABA1qCRv1tplfI_87eWdQmpXMG6CjNknA68
        - kind: previous
          row_index: 139
          has_previous: true
          token: BMrl1OIV7PRUrpB7U7UFXpRknSS8WQ1ccBIRZ5QgJSV4Bn4lw095CTKJSrsOGwJqV9mlpj4DV-VFqWzLI3-kLxe2JeKyQG3yJ2mRFy_qtDhCCfz92Pu8GLzd-FVVrdArwWtu264twEzukgF0NZjwru1K-0S8hka3cLlTYuCZyyv7KCOA7h360sGFID1iFT7gSZq7Huy76Kz1Vcp7yZHPUFBD9LqFlnwgGXSFTSSnlwSkCjZi6yDbqOLrnagu
        - kind: next
          row_index: 298
          has_previous: true
          token: BMrlge3TJpQEFvOI7nt7ABqcBna96XXj4eJbNBHwW1GTytLlHtCoRxxKPuWiUIH2xn4G-ExNnhFrAROgi91EgeBnV5qo2i6AtQxXrS6OpZVzrfJG-24veKF3d0Mpt1U1c4jqq4YG4IZmFv-hU7cqVmLX9Rb-LTvGgWs0ufEY5UOhqDCOD9SPkTDcOyVidZabGs0StCv-O6KZi0XdBEZEaxtAkce0bp72nuPahe6y8f2aoZmj9uaV71RDuQSSGTQ2CqZVVP64ElecPPg
        - kind: start_time bookmark
          row_index: 308
          has_previous: true
          token: BMrlrDi08MkWY8EowG2Vjncgs6daJ2WnMi3r5e8LQR_y-Ec3iz6tVoSKR3sqU-TZqiMSPcjp7AL33d2KVXrKcUeezlShU_HZc1VefhAYnybi4Uq2du2ZdnasQW-RkJelvdbEBRokj4uqch1FYcJshQK7d2FHBhA6rGAGJrln6hh8PXfwJVqKduNonHaTGVkRk6_VXoc-RUhUTkkGE4BQor19aagDeryfyd4KyG1a5oXjYv40BAZJLOiNiH_iwAKjIe7ITBxH-rToLm5wDlSp5EXyO13o3E7gZaz4eMaHQ8PrTFiErCz9XCvF1VBSFkk9bE8ysYyNADx6IxQs9EyBecvwHvybk38F-SYwEN3zaQd56fZjmQM90fMMXMAMFR4SzedZQQY2a6kcwVTB7e1AOiTTC2O5Zs63D7QOgKjGI81EAdIoi0MgvpurEyU
        - kind: start_time previous
          row_index: 304
          has_previous: true
          token: BMrlvfFkUk3_Si2crKvXKP-LMs45tp-jFE7OwH1Mo7WEJnktl7yo2VEpm-PD_bciV0zF3bAJptg0SxVsRzMdI33iBJ1Bj9yfhd28oCFTrF0ItI8H8gsKvRu76NO47LbEVkhmkHm9HCo5DNTV2m6DJD51BBiiBA5hpTYxFphvxgNEaCD4LBkOJMpQexg2ZyK_beUxOif6FBq0-8icEZro9Vv3ht-JY4BJ6WgG5UL-osErcwgcOA
    - query: otter
      order: oldest
      sources: [seekable-ties, seekable-untimed, seekable-keyset]
      rows: NO3gj7OcobLe3rAA776fag4NAcwY-hVJH_nPj-jRMWblBJ2t4khi335lQreGfXhlwifO-nvcp735brTPyvGWS_YkH-AY6rKtkgeAVREVhuEJP086DLYoIRV41pItX0spCJy63wmkXMNtmByPJcmNBZ-dcSNPKwNwrLCj3iDvRfau1c2L8omoh7_70dZ93f-eyE_cqA96IS7jLJz_0ImurrO45-nTa26BEFXWuMAevGb8dC3VFeEBmLBvjdIWHowiE6S0v4ahule82VNVe1SxtNhZ7ZAdlPkN0JYnh7Ut0-2Zvqh_g-hJqLTYPydM66D_V6x-E0_v9beHmjVE5sf-um3cjuj5qs4bYP9BYyZDjjb1Htzpu9z3WsOj37uItsNQPpJZeW6YXYVY4Z9UneMV6nOJMjqhglUuaiTLOMWCTXl8jcrNPwyMyW7Pg2fYTlVvjXYux1eiUtkXgHiI1MLn7OmEXaaN8WxctQIqB-sUJXDifDGhbj546er8fleV4aENDoGaIr9mDbU-CVmES6MQxLLGjNHLbRclxhDIvYEICemJlqXXykdL3DH9bQmNczkvxmsNIYwPIgvPZHZg2gYmOFge3FNAn5yJv5eL9tHcgvQXNjo_b9uav9sDsdYSs0JZI7Hy171mUrc-HYaNS7FJEZWJF4OHV5pGSfZAKak03AGBJ9x4hCdAyucWsouCnDEr9zFmW5nl_zKS
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BMrlvvE24GgziQZZm9C9ZMJwR2RxnVzKgVEdxKU7MjKj85O5GINYMn2qgP8qcNnIT0iy9qKwbdttfpcfHEyMV-W_h-7diz16d8oRYnT8N2jn6FBIvwoCEfaImI1KxAAmeZsanWbpDHamdyJ30LGa1oXqw6esKoifkNylVLIwIQ1M3Dn0jXb0UPvbwUWgLZIdQWh_vfKsS-gByhk1huSYbSq8z6X-gB0SHkQY2CcxFXgz0DpI2wEjcgegJAuva08Eo-5MHlLlrYPgU3zhkx9Mk3g
        - kind: bookmark
          row_index: 143
          has_previous: true
          token: BMrlAioRNHV6l-RnJwQqwsI-TEw9BSW7mHRJT-20WkQCxELPPdKSMUuXDWHFhQsaLWbChNf_9pmcRBANj2vd2R7nxjUjfjD7ny0DnPcH_T2BQD4ecfVDcLnilJjvFGrned570kWRy66pEQijEt6YYTGYWlEWA27GyNvHCsEIeBF9oTjKlkkoD6i45q0BGoz4tTKE8788U4E5pzoKw_gGN852LQkTaexw65vLAU8LuYRjXGIXf4v7TmLgXhhLWLa1lspxAEnwAS_TrqVYv7vOcJFLrXUs0_AFYxaNcaH-Iom1PomKKtL5MiU9WhbXEbLoHAEhFJ_A2qC1s5odzhCRINM2spPtGSiyE7FkJlcAhQhhDOld9NMilZ2_b-N028JoWsX6kp1M3RYK9r9eCi_nZpJst-OnMsMGv8gBPQ
        - kind: previous
          row_index: 139
          has_previous: true
          token: BMrlpXiFyMQQjdhJ25VLR3SuqZaVzsFk09UbEBbz7QnSdx84-S4Y68x2e4rtMUutE63tgoctGzyvdO0HewoAEuJvcmJw9uFrbJbyuXaNqwIRFYdErWHnuZR9EW0fACWlWVZbd7qe120LKamiAYd5pjCTzJ_nikvlo3U1LyrFSZYuTsTuUpSBWm2D8xAqSFR7NC4N9dRS_G9RVJDVQj64RAC2f2HWMxN6XFnFB3Z40X23dg
        - kind: next
          row_index: 298
          has_previous: true
          token: BMrlm6k54ovSWnsI_5ycsIZ9IMK4hzJWNuictU50s5VeHdnbFj3UKPK3wUMADxeOd0tGjVGnn8npCT43t5AGflzperDQDVBfDrZHfF41IGDOvQDh5nx9OZ4MCkuz4i-85_oCbik5U5ZKS_imY46hiy8TRPzIe28Fgq93GhQgxdqC_taqqAF9KUwo1JVUb1o8luVIOpVGcpCcwMJNU-CrWx6V9ajc8-SgrqOjhEdPrKxPcxvI2OjtAbk8gIuyfPs3JCjZTVN2BHo
        - kind: start_time bookmark
          row_index: 50
          has_previous: true
          token: BMrlHof3toDCyuaF-IletqMRMvCl4212mpEfVi8PKGh3ptXh3EdpMpD9YK_TQMtNPoDq4pE32dm3rFAfJKDFAljT2kypH9rqAtcvwv3JUxdmxMhkXweZHR_mrxKCUh-4Z1CJ6EYqYyep5ejNaYXXmqmTNzg7fBzTlzVCK4PbHSfLZ6EceVD7cqiUmy3OMKI9-cc0OOu6i8wYuA8qnnsx3cONImQj8bgLgSX5o6Fw1hgUKFR9SrPlyGovIJXJGtI05oF1yLqQAHJPCCKSbTiOQTTQ58tMEq98hPmtlMQVbV7KY-MPUOyJ9AtMengAMWSpftYwJrauLTnJFeMdqTZbmyMLrk5dFkTJFrOyv5Tp_4qrtR-IBHfCB59xtVpyx8v1ElqGhgu7xE9cfwT5GWzKzA
        - kind: start_time previous
          row_index: 46
          has_previous: true
          token: BMrl5-yW6EarnUrcI-Ms6ZvAsqwjXrxbnJAREUlMrMmTI6gmaKMpU65kw9Xv_mh2Qyilxmlk_X6d6d9IjyaeKgobApsFCw3Svdu2xyD7YFybDFGn59a_TIc6W2JkvoDDq52F7tsm2FT72bB9RrCRk7JUggklo_z9tldBzXhtcL2YoxqQ0xV-Wx7ogWYGSqreW2YXDjnWISuuBJlF2Pj11Y2CgcVxDd_cuqM-HbJQu-RhqlWP764JUMg
    - query: custodian:carol
      order: interleave
      sources: [seekable-ties, seekable-untimed, seekable-projection]
      rows: 2_4zN9onvkCtqgv3ScDKOZTkFA14H3WfNHojG7-my2LGDVj7W3xXKmdcc7TcScwYqAXiZzY-F2aYEwgHv8yCdhI5Jk4rHCg_95Bnpe-VakF_0JwZlc814N_Z5a85ay15n9R5deuwqyk6sSOpQazQygKlN8aIxfRtg6UtjaJxtff32QblTFcHSdXlVAHq5fJr1VICs-3rjm38Uz6hSSvXnN-_XxcXypkSESlZQrR5_gGUU2KvwiVHm6mTxtbRpg27R6_tNL0amApH2oMdQi7sKsmQPQnXpXY4BDYIsWlECU0n30ia6kClK0OII6v02hNyegmtClNo5fIIupxRMSk_KYwL381MVag2ybiekx90j1x-7I597OTCKICEICmQRlSuZdY59yg9u1sI1g3lqkTG0vy5eVnwTxCoid4aTNwFfJ-nGQXjycEaPHgLVlCxLdOoQgwIB2oHKNPCZwi952xzENuFHUZqRHYQTVyaUT0VENgwTx-DR4NDXVrtwIF-G2j5NQYbtUjERGfWxzIn9b7eHCXu0pQj5jLAjnf1F-bwp2OixEqTIwslnDgmbNex6nIfoKTKYmTO_LCMV3BFAMJZhaWLx9X5NdIZomriq2eOrvHeLtdjjR8Hm9mw78yzYc-1SbVvCNS2mGO9oGJ9qyTSeJxvi28z680hqqPFNUI26EsP7TnZ2msH79SKX6bpOqH3oOhzF7ewC3FCwDX9fX4mD5IqqnlrBjMt6d9yAx2IsQBJsbENq42-iWwCgqQamNTcxL1KdKGFmLgigNu4CuO1kSz1mtizfYpVZujq1J1OyjzjEIiirF8ZTjP2-b-8wrbU5t3EgsA7hG--kZNE1CLjVpbGxm6UY2_Vt1hOKWAkYmQul78pack1FiB4o2T02MB2uv3u_RzdZghj0Tawz_2TJwyBBb-MFjj5eJQlHo27oL_4njaYLo0IRwqBLu-s8SwKJhxyYQrt7RL3
      tokens:
        - kind: next
          row_index: 4
          token: BMrl6jc1TSuH9hjnUYrv_zEQm_lh5Y-8YjMt5F3fASdc7QeL4jlB-K4fhMA4Bnp1XzGcThskkvnIJDB52QRvstJ-ODdoPLMZrT1gug46Mvb7DCEtYbMStMGPGgVPgch_rBH1PHOYoF4nDDYhaCv_cVXXZIhvBBUiNKfxtW2HyPouiT0t-w8GUEFytH6xiOrz3Lw9wvEa5DSHQQmDF9ZgSQ
        - kind: bookmark
          row_index: 194
          token: BMrlaDPvU204tQYqzcwjga0ux1TjF6R11PzcBbTOBBmnPNA-xcqIm_HBQkJmoVurTS35kUlU5pojZcAKHDcY8nDoQOyzKHOENR3zfVP9w823engQiVOyt08E9gTAFrZ5TdQQaUKVDhHp4qU4obx1KXb3Lptek9g5h9lVny8bk6xfQR2M_Z6SNUg88AZKu97fqsX9qt92jskrtuKlvioWxnJv9YgwIaFBDsanvgBc9g
        - kind: next
          row_index: 405
          token: BMrl1yyWk58VqQqeZF2eK3G3MAhZrUj30Ey1OBgSj7d9wVB0pCS-4tFFkX8nzWvkBpHAPkmRxTJyCiCIeSXPKC0x6cIMF49_Ckyumc96SYT9YMeZ-PpGLXScS64X0taoia2upxA8PtjbHRg86jQa8k1TSyPOJDpieyKqCg3uBsN09DLEwmPm2DPI9UBljom0YQhprxaFS3ev5tGBIBWNvSRI8osHpOg
    - query: custodian:carol
      order: newest
      sources: [seekable-ties, seekable-untimed, seekable-projection]
      rows: 0IL37RrtLoaYYQnjxyJhwK8S_4oL27HoQleJZgzd_R3uuvB22MT0o2-sLuqBRwj5Fj-MBbyBJw2Tz_aw0TFik1ac8pl7B4kZQu--YmhGA7AkgsKWhO-bP23E5tbUwrTj8Z-8rFiiCuu4EIgNgizjyjmLGFdK1OmN1KxLQagqwCTciWD52-4mq4fXX9ENsbBJoOH3OqwDFCC3ewF7hzi2xveJTSqyJ9bpX6SK79sH2mnZCNVvSb-1Ycyz78mwm98H_LoGO9TOmGYmTKS2oKNdX5x9If6nWLexbNgmxzfWRGhaJZAMjEtUYbBFV3NQCMjnLAj5G25jF-Qj52i90pZwXuHCPCKNoHB2wIQgOo0v7e9bInUTyaTVYQRHZqHUuFENxzTGqk3l1gsIu1g99yY538wLKYk_MSxRupII5fNopXnXPQmQKs7sfJQiMd2owFpHESTNkSyp4acXidCoXxTx-_nwnNvXeVSS6hjay57IUtg6Rtxfx-j1aIN8Kl90kxygiezQybg2Va1M6kiahjt1_VY26UxmbGVpLj1CNE1JjqZupVfYizmtz130kSO1sQ2IAx0n9y6dMtBjlrqnIq7TsP6EI2NUPFqq0h688zjRdjLtHerveOq2riomIZnDslIwqTxEOiCUp2bwF-f1wIrtXVNDR4-DTxgwEN0VLdCxVlgLPHEaycXjGQ-nZdSuRlmQICCEKITC7O59ClmtegNy2hv0I6OIK0ClmA0aNL_tR627pgbRxtmTUz38jm3rs-IC1VJr5fHqQaOpsSk6qyuwdeR5n915dhyCv8gHEwaYF2Y-ZzXiFATkOZDKScv3qgCtvkak-VpeBn95g_HC4rJkI5DVLGy2-mG7ojNHWfH3144zon2_lEsWYIBDY4m6VHwiKvU2GU_gR5QrlZVAXlSdcHTFbl2Qf3tfJxay855a_Z4N81lcwZ0JF_qAwYScTcc7dcKmxXW3j7N9
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BMrldYou2F3S9QbnbKLOIDM_1cYkOi8DRYogXyytWhZ8aaKV2HLk86Rt0XZH909bw1FQSHbr-FmRvv-T7tLumgr3QfMk1LRDdc8Un7Mk5brTSQqiYsiyjPd5_O1ItEQPRY1cWADKmemLoC13cLXAhp-9UiLVg-aYV-01cMO3rWAWlU8EuCXVljPqW5NoVZ8kerzlv3AdVczwt8k3MqB_kyxELPAXJeoIj_VkqSq-qA
        - kind: bookmark
          row_index: 194
          has_previous: true
          token: BMrlVcESakM8qvQNRAMccf8XcBVXDTFVZ5BqHeMR9WjowsDEPZfuxOaFTJQyx786rCiUPfUZLJ2vvms0RwYY34WOl0K00SXUor7hx_Y-EFJ924M-XZ79UMKqUuBE3RGc_CQFsX2BZ3ePUHHznHayKHkmXPqfB6hhvYlORKoOkOPtYdsMQNsRtgCto6_wvZu0gbWyygv4kFT2SM3e0f2sCvMgLdBedZ3R3njdf8Jc9SSOlbJC1Kg
        - kind: previous
          row_index: 190
          has_previous: true
          token: BMrlDBG5jUGcNFXxchxkupNn3wWZnT8BcjappdyQw1HGQvaJn1kuP769PlyPSidozDmgbs2yn73ZY0y9CxOzOqpapVtHAW869MXUo-J9GEnEPAu3BO-D2BW-vuHPMsqptjkuAkzExhtmMfhjx0cXayUdnxk85Kjlk6_QHDwUP_zCAwc_iTdYjoFczJZ4Nh8ZeVcJi8JYxrHKCPXEqfFCXiIl987uFH10njdiF6mlzHSrzd8YnL8
        - kind: next
          row_index: 405
          has_previous: true
          token: BMrlzedy3zEBWxu6RbCXLPttXcT5pgBJUspsf372Qa6--PVGup_rlEwXYzPMApbTDxG7S3NYDsjT29h1nMczNKBYtRhF2A-DmDXfYOLXTMqDCLTHoIHuobLPXbaw672u5YZwRKF9TO2FDLof_kfpYzAHKrIbn6HZAWB716CGLJRu1OtJVVMIHUuPRCXkWfrPIp6csByKLo3apeazAHfuNHUiDg4-rgNfbMJSI3Gu4C3efF1IBc-DsaIM6Ses12o
        - kind: start_time bookmark
          row_index: 379
          has_previous: true
          token: BMrl81IoDvKKjXZ05a2-UopSrXzO5yvFuNW6JB0l1fWvaSY1nsU5Uy1BAbumUenx_QpDUVYuyJoj20SHMy__bMyJde8X93UpoX5IOAGcJcGskxTmIarcytXULXQkpMyqxXzmeGpzy7kn1JzbJFK-gye0OA1KM5GyzJeqX9YazJvgq4haew7Rnl2jk7mMFnQZjpZioE-vt0BizEzZhzlP6Do
        - kind: start_time previous
          row_index: 375
          has_previous: true
          token: BMrloSNCR6qvhTwYDx96tLs6zJMYCPYHfw6q0ztDYL85WLZ9Uaf1I84z3ciCnf2Sx9D72vUvmJnQIdIgt5T4Ukv93R0hUk6b5ctKimxsSs5Xf2bbap9YcWOjRUHbMxZopzcvrE2_fMi9XKXERzqv2pGAOI_gsCz_NiHb107GJy2wr8-ok0n6FWmLg_r7KVs-XeI7Nsl6kt9zlA1dljnH_1uB2eJ23WVCCU-E
    - query: custodian:carol
      order: oldest
      sources: [seekable-ties, seekable-untimed, seekable-projection]
      rows: N9j7W3xXKmdcc7TcScwYqAF_0JwZlc814N_Z5a85ayJxtff32QblTFcHSdXlVAlZQrR5_gGUU2KvwiVHm6Y4BDYIsWlE2_on4z14H3WfNHojG7-my2LGDVI5Jk4rHCg_95Bnpe-VakvkCtqgv3ScDKOZTkFAXiZzY-F2aYEwgHv8yCdh15n9R5deuwqyk6sSOpQaHq5fJr1VICs-3rjm38UzmTxtbRpg27R6_tNL0amAClK0OII6v02hNyegmtCl597OTCKICEICmQRlSuZd-nGQXjycEaPHgLVlCxLd0VENgwTx-DR4NDXVrtwIf1F-bwp2CUOixEqTIwslnDIZomriq2eOrvHeLtdjjR8z680hqqPFNUI26EsP7TIqqnlrBjMt6d9y0nAx2IsQO1kS30z1mtizfYpVZujq1JNE1CLjVpbGxm6UY2_Vt1hjia6k1MVag2ybzQieygkx90KlN8aIj1x-xfRtg6Ut7Iy5ja6hSSeVvXnNnw-_TxXxCoidcX4aypkSTNESpHwF2oMdQifJ7sKsmQPQnXpXNo5fIIupxRMSk_KYwL38Y59yg9u1sI1g3lqkTGxzENuFHUZqRHYQTVyaUTIn9b7e0vOoQgwIB2oHKNPCHCXuZw0pi952QjF-5jG2j5LAjnCMNQV3BFYbtUjEAMJZhaRGfWxzgmbNexWL6nIfx9X5NdoKS2TKYmmGTOO9oG_L8Hm9mw78yzYc-1SbVvCNnZ2msH79SKX6bpJ9qyTSeJxvi2hzF7ewC3FCwDOqH3oOBJsbENX9fXq44m2-D5iWTcwCgqQaxL1KmN1OdKGFmLyjzjgigNEIu4CuiirF-88ZTjwrbU5t3EP2-bhOKWgsAkA7hGYm--QukZB4l78pack1Fi0Tawz_2TJwyBBb-MFjj5RwqBLu-so2T02MB2uv3u_RzdZgeJQlHo27oL_48SwKJhxynjYQaYLort7RL30I
      tokens:
        - kind: next
          row_index: 4
          has_previous: true
          token: BMrl6-GovOHJuzjn1_eMzpsbH2apP2H6iLGh1bAAtL4QuM1OTcCSAVDjgn0140c69QJL7AQigNg67sVBAL_1XNe3lOI5xEDidcdhFVDzYi6sMccZQIVttTKC7e0_qILJ49jmInlhQFAF1HKwhzoZA_9axpzghs7mRNOwHn-qEfCRohjvE37gf7a23hEqe9NUgkdEZEpWDD4dSn4MD6G9rMPtF5qQ1QKSfevwvGU
        - kind: bookmark
          row_index: 194
          has_previous: true
          token: BMrlFJD-IBt7LLn_UfagYN0F_DDQqb-u8BNiWEoQqcLxP9ho7zdxGCbeQbjqAsEUBus-1M2mC-HpL5R07NOOWVff73cftX-TR6cFZqnU8enuDWeQVHGG9oZT3Jda6TnuuV_xCSQIeeG2nqC3g5dUuzrV87iU_-wTKdQEVTMw5SmDnaQPgJknVHHec1Dz4_jnKtYtEvv4yyo3WOOCyun4ScnhZVja7ESWObuyFZZfWKbrxPEbNBvNSX0Xq-o4p_Jg
        - kind: previous
          row_index: 190
          has_previous: true
          token: BMrllC--n3XyhzRvYwHJhdUD8h32q5uKVLWei9M0wKrfcuvzYsk_ZWB1w6zc1F8Jy53nvc-Edf4msKV2-YM4jmxAJbFnTOdPgmUbYL3S7RYcA0jnfZDSKMM2NvfD3R0cnnQPC4durQkMn2zjyvm3s0yxTldj3MQIq0bK-QLdPp8COBAvDbxSwWJkaNqhJaVzzkXJfXGzD9V6tIP9hG9CFZkb3q5VxGA
        - kind: next
          row_index: 405
          has_previous: true
          token: BMrl5u50oo6czIwYbgSS1Dg514BaQtf7EZrHEB699y8ui1kyIeMWr80LpR772VOeL5JxwRVXyhPZ4IZemtD9mbDr_FFdxUJ_NP9bxa-pFxbOln6ez7mIlb0t2nMSvOUEXHfd8XmwTXKxRoNK1WnUvw8UfYKZOrP9oz72Xql5zNnXdPyZ5HfSeKZNTEWy9skitq3ko4zyrD8rvtrn8EopidMBsbCT1ZHkKt0s
        - kind: start_time bookmark
          row_index: 107
          has_previous: true
          token: BMrlzdXxZFDWnq42s_iQEXGdXlfewjsEXYG5pIccpGN4rVc0NHYtFTQSXtr3NF0hiLOXlDTAuK7W2qK2eJADadnKZNIWWRcuiDPBKGgeFwZu-qWolrPfY0lACpFQL9W7IVHJNCztZLJHIuJrwtlq5fxcxCdJ4bzIvrBRZHSKUyHHvou0exk8t1678Ct1y4XFqf6ohGi-8Qf74WTz9HOsyB4
        - kind: start_time previous
          row_index: 103
          has_previous: true
          token: BMrl4DG0PFEWddv9NbRHupnjaBO4PeX-xqc6zB9HQ94biiYJGfuHLb4_f_VErjHFWU46ATQge6dUEXszHp_6lD0eGX_qDF2yDhOeeLb88l5jqlU5-ATaUjSmVipp0HUsKoqahnBbkbwEVlFltkYVxv9u0ysgVnzOVeGB5rkzLgPe6nuxh45WWnNiZZB0Y-PBGRZzRhsw5hmiHhOwxUYMoQPaLk0Ut8R7
    - query: '*'
      order: interleave
      sources: [unordered-fixed]
      rows: m5ObScHV46ZGoKCU26UpJ559D0UgN17C525CjIi8_WHkOby10CIJM8SsV95qZyIOQMNZbyIwy_iWOimYzJLHxhYLNKH3mhh6Nv35WUz38XQG4iLMfrQYdKdeb-eqGUGUfUCE4gzQYNaHvayY-IMzfp5cBD4p1VEtG2p2vFX34LUmUzNqyZd-AeiAl60X3kO2uC6ElCXJstV-LjECIpxv2SzIvmawsYUcStqgSjTrGZekWS-8G6Py17ZWoMaxmYJNcOVk05h9cuVqxQ7M725FXE3OljxU-ycrp7G8W5Iab7ldHJJ2_uoKPnA3U17QVDx_m34Yz5Nfog04VrK0dyf3KjYSOv_wWZkCcka8TVyoQGiWdmle9G1SQt8oT-DX2eqctWNnDNQjcXRFlM_PzxXH4FtmmHRhe7Fcf6FSqQ7V4y_bI2d2DOQW-cnvZ_3-QbBSQmimQDcEHV3pFDzChc5ASQWcOIeJ9xZ3CtQUsci1M2BOtXCrv9XbKB9JGPXwfi2Eow3xV5dyVB1CrQrz5HaZjdV_c0sQiN5bKTs27no4dTomn0Tm8JC1pRmCq5ddZgcOfGPFtcycbmDaZxMjoIK_SnciF8a9m0m0sHLt9_rb4QDdXLD0lXNmO6qcvQYTv3Zp6zwrGqOaGM6phJlXZAJJFW-FadqtQ9NEl3nNsdQg8pHsFS0lk7raDrZHpt-lrViqo9NkPBIPczJX5HiJ7BetCvaPHI5w-jZTmVGRlNaW_gcQkOQyMHJRDs6mzwZBzY91I-z9DrW8lhxpVUU9-Wl_0DS3TK35zpwntnfIKRof_2k3nm0nJfO01K3HBZUimwbi6eM8lsnhr6sjjI1Axx4PqZmolIotDzQ2LVkSTg0ke9rObPsWjsIvUPppwZDJbYDCogSbvtx5dvpbhCs2wXaN5yJrVVSj8tZhpRaYZAFvVRHiqdNzkHR93_LUEegMF2tTsjNYrlL3Tx_61hIs9NPl6vlRDJBTbke4azEOcXoZLGZw2UDaYFnaXRTzaUkysy9A4rTvRI7NBWk-aJX_KArYGUIT24J-yNiI_dVDV4HNZUlko-9aihxwQzC3A7zbWdzPYAlzPvwnuHVtdu0sxFXgW0GgnMUJsVEI1GDZ44loQ2E-i0qYjHRPnNi7EJs2XK89NgBb2T-OimU-JVW0RsPXu1CXspuX990mvonSx4JI47rtIGKMcy7n9YJ3gg01ZWe7o7DLpZJV8Vr4Bh0jxpSQpj7jVglZKWjPPWlnCCjQzyfSayjCejHAzgJTgWCmcxO4_5gV4kjeOB5rb6Vt8D812r5srUEbYb4NoJzLYKq6lz1RjSbd_dQG1GqAChWHKd4FfzjBvRvilhM8ow3yt9vVN0PObGlTWk2h0MbullZtrVBXI30glq2npc2tQlvbVOarQ3SqJ5yhEByMWmXs-hofNVNM2ZxjMIZUri7IFYo46qWQpCOLtFYlKDvP-v7LAvkpReKevtnIMsQ5UwU6Wnb-4lIN_nhnYrLSrygI0gw-bneFjZMrYE3ZY9kiT7DRhSapwnQ8pL6pTboxZzp-jEABsC2mlbliinzeOzo5gb-YKqNSwpK6Sw-5mv9d-eRpZ0VScuZqWV0b4QYDJckKc39VssMVASrPEhAPNYjuA10H-JsYR-SIwHs-veKYMQbJMNycsecV8RFtbNNlMg2vFm6IOn5clRViY7SFWoxqqNYxOBrli_ClkxMHBTDf67WFXL4i6cqhvmAm4ZmIPV_Nbfm9_kMx8QVL4Jtg7zB8BrsUrhvGqJhJDfZyGnpWwSlL1_e9XrP60wrZJmNKsS86uPhL2Gv-VKLg4DKxYcj3ePRJmcLAVsDIA2nsscYoeM4GQdwlN1YSpwUOTMC3NpVuoBNO1Xj9qWOl7oQtPwEGECyoBin2z587gCTB34oXmPgDZwqcffCob6hjgGfGK7zR2L5pdNjwZczmY0HO2CCeg00WM8UPRLP148g5jb9JOkgV-2fZHL1MBc8vUzx9K0mvEesDXKi1Ek7b9mrSmOS5diHek1KA7mzpu-sT5UhiF7iEBQ2-BwMv05parQ5whyoaoIooN2KP-zIXSg081LBASgg0w6EvtlYr62nVGXmSLOkaiv7dl9HATkzkq5bSAV2MTS4_uHjT0GQJNZirOZYjQFhyOQilPunHcXoxRhy2ysPUAWT0pVl7YgR5NfjfUrwx88e8XWfWjKxVq8pGe7Bzf9DHDIdYm0DddZWmenE_6NOQKpCAObKWuYsvHA9Mbh8IRl6AP-N2ZfKi98rp5sQ_pnrG8zXBVE5NvteIGsr7mwkcTk2JHCg2CW3tStNbpJi0ra90UMd4pjj3FPwaySdhrqTueNyOuNbuyHozrzHsK1ftTxICPr1OdHPAU9_Ewa1mdxZ69zwFI8CD3a26OIszlGo-f675BWYfB-i-LEQMrLKspsI4ndaCRWnk9qKUsDNL4s8ML9KCu7I3MoWAOhHDumMV4qA4Bm8AohgUgNOrQMskFGG39Q89ZYj3ELSKc5OBfKLics7xOgSbv3XMMHmRaA1DxjSbo_CGVojvAx4dj2eeg9TZsXKBjW5O1wv70atR3jsYfeSXlFAMnjdePJXmng7hb64_PbN_K_HvI-KO-9TFCTQOczJgVJw9BuBWsXgQPpsQvwRtG52hSN9E5PqR1_XBiL3w9aAtWlqAgnqNCe6erg_1x-xOe-ZRc-aXiB1ZoUl0OwsIAG7WUcUbFtlIPfTBBUZxUl8p6_af4deR2CiK0Mn-DWG7TMHV0Chlhb7KMbR_qXualz_Fk63gpGs8L3LdKqOZlq4WZJAWWFXcop50BXnjKi8NFMxxrhZ3jQDZHd9jz8WI2afN9mJI7CUvPIpRBuZgsSlasOyYBrsHxqSMOmZajX89UJ5g1AzljUHhXizS0X2ZaM6GAflsWgGe1Qy3XuJMLJKkYCHmdGpzAthUwc6RsTzKlhneL0TuEcJGiQxRQu7RRQz1ONiYh2C8LolC3B8e4YBR1zk5TpZU
      tokens:
        - kind: next
          row_index: 4
          token: BMrlZNhzsYIU1M3SDLyDR_AsPZ1-ZWnhuJDsqmTYBw_KMhF3hYxu4VmGZKgFnV6co5EQQ7udBAI3QgVp8kqI8lMQiRd044hdUgaZlFcibzyzWw
        - kind: bookmark
          row_index: 600
          token: BMrl6ri0VE-h_K5FgfiaNyNk5eQc0epzhWxKr-CER3yXhe3VXp4Agt8Igj35gCEEOGDaOh5RQYrkxcQ9C0LLV7-xGAoAReDW8_AfXvr721VAf3yuLiqqsqRw0O-5I5XI9sOgrI_Jv-jpTNSrLB4zFyGFzaOqcF7MK5TPGE7U2IrVLbnK9zipKjtGEJrSX-G0hTVvkE5-GpCm11-WkeoK2rw-IOW9rLLp6aZaGorbc2svaJWGV_o1pidTIT9y651oZO6lMthE-lPeQHarf95goy0G3ExYtdumt0g3hheKVobg_kJPfISkXt87f4jRVGVoCaw9KI2xF4GuN8bm
        - kind: next
          row_index: 1250
          token: BMrlj-ME0lbh4PiNn2OSEdJea9_99euYKy73wdDJqPwev9Fc7aQOPIW4PFKiz6CjgDqg3i99D4qDGimgm1gK6lsQLNBvfkoxTZO6QakU8iFzWtx1oL2EViW2UsVoBIpbOVlGM4sujb0Rt0wQnBWbcssKBAveusz0mEQiKRT_iTrwzVPZ4Xls3cX-1YyAVr0TKTO8Mo-Uh6eE2t0EfK2oxFRTfKx9HWsTCZw4
    - query: '*'
      order: newest
      sources: [unordered-fixed]
      rows: ZUTpk51zBR4Y8e3BlCLoC8h2iYONz1RQ7RQuxRiQJGEcTuL0nelhzKsT6RwchUAtpzdGHmYCKkLJJMXuy31QGeWglsAf6GaM2Z0XzSXiHhjUzl1A5gUJ89jXZaOmSMxqsHBryYsOlasSZgBupRPIUv7CJI9mfN2aWIz89jHdDZjQZ3rhxxFM8NKinjBX50opXcWFAWZJ4WlqOZKqLdL3s8pG3gk6_FlzuaqXR_Mb7Khbhl0CHVTMG7DWn-0MiK2CeR4daf6_8pUlZxBUTBPflIFtUbUc7WAGsIOwl0oU1ZiBaXc-ZRe-xOx-_1rg6eCeqNgnqAWlAt9a3wiLXB1_qR5P9ESN2hG5RtvwsQPpgQsXBWBuw9VJJgczQOCTTF-9KOI-HvK_N_Pb4_b67hngXmPJdenjAMlFSXfesY3jtR0av71w5OjWKBsXTZg9eej24dAxjvVoCGo_Sbxj1DaAmRMHXMv3SbOg7xcsLifKOBc5SKELj3ZY899QG3FGskQMOrgNgUoh8ABmA44qMVumHDOhWAMoI3u7KCL98M4sNLsDKU9qnkRWaCndI4psKsrLQMLEi-B-YfBW75f6o-lGszOI263aCDI8wF9zZ6dx1mwa_EU9PAdH1OPrICTxftK1HsrzozyHbuuNyOeNTurqdhySwaFPj3pjd4UM90rai0pJNbSt3tCWg2HC2JTkkcmwr7GseIvt5NVEXB8zrGpnQ_5srp98KiZfN2P-6ARl8Ibh9MHAsvuYKWObCAKpOQ6NE_enWmdZDdm0dYDIDHf9Bze7pGq8xVjKfWXWe888wxUrjfNfR5Ygl7pVT0AWPUysy2RhoxcXnHPuilOQhyQFYjOZirNZQJ0GjTuH4_TS2MAVbSq5zkTkHAl97divkaLOmSGXnV62YrtlEvw6g0SgBA1L08SgIX-zKPN2oooIoahy5wrQpa05MvBw2-BQiEF7hi5UsTu-zp7mKAk1HediS5mOrS9m7bEki1XKsDEemvK0x9Uz8vBc1MHLfZ-2gVOk9Jjbg548P1RLUPM80Wg0Ce2CHOY0zmZcjwdN5p2LzRK7fGgGhjb6CoffqcZwgDmPoX34TBgC87z5n2BiyoECEGPwQt7oOlqWj91XNOoBVuNpC3TMUOpwYSN1wlQd4GeMYoscnsA2DIVsLAmcRJePj3YcKx4DLgVKv-2GhLuP86sSNKJmrZ0wP6Xre91_lLwSpWGnZyDfhJqJvGrhsUBrB87ztg4JVL8QMx_km9bf_NPVmI4ZAmvmqh6c4iXLWF67DfBTMHkxCli_rlOBYxqNxqWoSFY7VilR5cOn6IFm2vMgNlbNFt8RcVseycMNbJMQKYves-wHSIR-sY-J0HA1juNYAPEhrPASMVss9Vc3kKJcYD4Q0bWVZqcuVSZ0Rp-e9dmv-5SwK6wpNSKq-Ygbo5Ozzeinlilb2msCABjEp-ZzoxTb6ppLQ8wnaphSDRT7kiY93ZYEMrjZeFbnw-0ggIryLSYrhn_nIN4lb-WnU6UwQ5MsnIvtKeRekpAv7L-vvPKDYltFOLpCWQ6qo4FY7IriZUMIxj2ZNMNVof-hXsWmyMEByhJ5SqQ3arVOvbQl2tpc2nlq0gI3BXrVZtllbu0M2hWklTbGPON0vVt93yowM8lhvivRjBfz4FKdWHChqA1GQG_dbdjS1Rlzq6YKzLoJ4NYbEbrU5s2r818DVtb65rOBje4kgV_5O4cxCmgWJTzgHAejjCayfSzyjQCClnPWjPKWlZVg7jpjSQxp0jBhr48VJVpZDLo7e7ZW01ggJ39Y7ncyKMIGrt47JIx4nSvo0m99uXspCXu1PXRsW0JVU-im-O2TBbNg89XKs2EJi7nNRPjHqYi0E-Q2lo44DZ1GEIsVUJnMGgW0XgxF0sduVtuHwnPvlzYAzPWdzbA7C3Qzxwih9ao-lkZUHNV4VD_diIyNJ-24ITGUrYKAX_aJk-BW7NRITv4r9AsykyaUTzXRnaYFDa2UZwLGoZcXEOaze4bkBTDJlR6vPl9NIs1h_6TxL3rlNYsjtTF2gMEeLU3_R9kHNzqdHiVRFvZAaYpRZh8tSjVVJr5yaNwXs2hCpbdvx5vtSbogDCbYDJwZppUPIvjssWbPrOe90kTgkSLVQ2DzotlImoqZ4Pxx1AjIsjr6nhlsM86ebimwUiBZ3H1KO0Jf0nnmk3_2ofKRfItnwnzp35TKS30Dl_-WU9VUxplhW8Drz9I-91zYZBzw6mDsJRMHQykOcQ_gaWlNGRmVZT-j5wHIaPCvet7BiJ5HJXczIPPBNko9iqrV-lptZHDrrak70lFSHs8pQgsdnNl3NEQ9qtad-FFWJJZAlXhJ6pGMOaGqwr6zZpv3YTvQqcO6NmlXD0XLDd4Qrb9_LtsHm0m0a9F8ciSnK_oIMjZxDabmyctcPFfGcOZgddq5mCpRC18JTmn0omdTo47ns2KT5biNsQc0V_jdaZ5HrzrQ1CVBdyV53xow2EfiXwGP9JKBXbv9CrtXBOM2i1scQUCtZ39xeJOIWcSQ5AhczCFD3pHVcEQDimQmBSQb3-Z_nv-cQWDOd2I2_b4y7VqQFSf6Fce7RhmHtm4FXHzx_PlMRFcXQjDNNntWqc2eDXT-8oQt1S9GledmiWQGyoTVa8ckkCWZ_wOvYSKjf3dyK0Vr04ogNfz54Ym3x_VD7QU1A3PnoK_uJ2HJldb7IaW5G8p7cr-yxUlj3OXE5F727MxQVqcuh905VkcOJNmYaxoMZW17PyG6-8WSekGZTrSjqgStUcsYawvmzI2SxvIpECLjV-stXJlC6EuCO23k0Xl6iAAed-yZNqUzUm4LX3vFp2G2Et1V4pBD5cfpMz-IyYvaaHYNzQ4gCEfUGUGUeqb-dedKQYfrLM4iQG8Xz3WU35Nvh6mhH3NKYLxhLHzJmYOiiWy_IwbyNZQMIOZy5qV9SsM8IJ0Cy1ObHk_Wi8jI5C527CN1UgD059J5Up26CUoKZG46HVScObm5
      tokens:
        - kind: next
          row_index: 4
          token: BMrlrhU_XLOU5AZvjRfZBpTupf2KIvlzlMa-Z7pWbzC4aiML0KESu9cAVtdajjwF1P8Y0LDh9IO7YQEFBTKU9NtSehw6nLjXgErhAvoR7O911dZzE0owDqt8Eoto2DE
        - kind: bookmark
          row_index: 600
          token: BMrlWYJxXoPyNpYqqNuzyC7LnHY-0soMvVdTU1BdMIZrp3bp-sn2IRXZ1pYht1Ny7DHWMEcLLlEYUHiPcehcpyCLSRMs7YH6svSMDL1oi8_D3PiuOcDbm3NS-G128pIlbZRv2D1qwm6QaGWOEk6VBxAyR38PYGajHLKxDjeJHl_0Mt6e0gtkPHdSsp5J_idMd35fQJO3Low13e7PkQHifPv8ATiIvD7QjKXNhhiZlZXRHl4Bdkqu307E6KyY2Ep5CQCs-7DbbyowvFRmgZmcyiUfHqHESXhTc1E6i5XPL1FHoXhnYmlhOgA
        - kind: next
          row_index: 1250
          token: BMrlq9HA4gp7g_9duPAA0eFvajjix4bW7M0VQB9QfwysZ997bcVnhgSgYr6qogblgDGBlkfCEddIArJ1FnOjbarUlUsYnnMUORQoAYBF2sjZ3f-ljPs0x3Lk4pIorImvU7RqJwTjLPzt5TcMuecwww8u7pkz7fuifUelP1LFDdTKR7JmFoCkuIwJFlUXPiaY0oQn6gfyvpk
    - query: '*'
      order: oldest
      sources: [unordered-fixed]
      rows: m5ObScHV46ZGoKCU26UpJ559D0UgN17C525CjIi8_WHkOby10CIJM8SsV95qZyIOQMNZbyIwy_iWOimYzJLHxhYLNKH3mhh6Nv35WUz38XQG4iLMfrQYdKdeb-eqGUGUfUCE4gzQYNaHvayY-IMzfp5cBD4p1VEtG2p2vFX34LUmUzNqyZd-AeiAl60X3kO2uC6ElCXJstV-LjECIpxv2SzIvmawsYUcStqgSjTrGZekWS-8G6Py17ZWoMaxmYJNcOVk05h9cuVqxQ7M725FXE3OljxU-ycrp7G8W5Iab7ldHJJ2_uoKPnA3U17QVDx_m34Yz5Nfog04VrK0dyf3KjYSOv_wWZkCcka8TVyoQGiWdmle9G1SQt8oT-DX2eqctWNnDNQjcXRFlM_PzxXH4FtmmHRhe7Fcf6FSqQ7V4y_bI2d2DOQW-cnvZ_3-QbBSQmimQDcEHV3pFDzChc5ASQWcOIeJ9xZ3CtQUsci1M2BOtXCrv9XbKB9JGPXwfi2Eow3xV5dyVB1CrQrz5HaZjdV_c0sQiN5bKTs27no4dTomn0Tm8JC1pRmCq5ddZgcOfGPFtcycbmDaZxMjoIK_SnciF8a9m0m0sHLt9_rb4QDdXLD0lXNmO6qcvQYTv3Zp6zwrGqOaGM6phJlXZAJJFW-FadqtQ9NEl3nNsdQg8pHsFS0lk7raDrZHpt-lrViqo9NkPBIPczJX5HiJ7BetCvaPHI5w-jZTmVGRlNaW_gcQkOQyMHJRDs6mzwZBzY91I-z9DrW8lhxpVUU9-Wl_0DS3TK35zpwntnfIKRof_2k3nm0nJfO01K3HBZUimwbi6eM8lsnhr6sjjI1Axx4PqZmolIotDzQ2LVkSTg0ke9rObPsWjsIvUPppwZDJbYDCogSbvtx5dvpbhCs2wXaN5yJrVVSj8tZhpRaYZAFvVRHiqdNzkHR93_LUEegMF2tTsjNYrlL3Tx_61hIs9NPl6vlRDJBTbke4azEOcXoZLGZw2UDaYFnaXRTzaUkysy9A4rTvRI7NBWk-aJX_KArYGUIT24J-yNiI_dVDV4HNZUlko-9aihxwQzC3A7zbWdzPYAlzPvwnuHVtdu0sxFXgW0GgnMUJsVEI1GDZ44loQ2E-i0qYjHRPnNi7EJs2XK89NgBb2T-OimU-JVW0RsPXu1CXspuX990mvonSx4JI47rtIGKMcy7n9YJ3gg01ZWe7o7DLpZJV8Vr4Bh0jxpSQpj7jVglZKWjPPWlnCCjQzyfSayjCejHAzgJTgWCmcxO4_5gV4kjeOB5rb6Vt8D812r5srUEbYb4NoJzLYKq6lz1RjSbd_dQG1GqAChWHKd4FfzjBvRvilhM8ow3yt9vVN0PObGlTWk2h0MbullZtrVBXI30glq2npc2tQlvbVOarQ3SqJ5yhEByMWmXs-hofNVNM2ZxjMIZUri7IFYo46qWQpCOLtFYlKDvP-v7LAvkpReKevtnIMsQ5UwU6Wnb-4lIN_nhnYrLSrygI0gw-bneFjZMrYE3ZY9kiT7DRhSapwnQ8pL6pTboxZzp-jEABsC2mlbliinzeOzo5gb-YKqNSwpK6Sw-5mv9d-eRpZ0VScuZqWV0b4QYDJckKc39VssMVASrPEhAPNYjuA10H-JsYR-SIwHs-veKYMQbJMNycsecV8RFtbNNlMg2vFm6IOn5clRViY7SFWoxqqNYxOBrli_ClkxMHBTDf67WFXL4i6cqhvmAm4ZmIPV_Nbfm9_kMx8QVL4Jtg7zB8BrsUrhvGqJhJDfZyGnpWwSlL1_e9XrP60wrZJmNKsS86uPhL2Gv-VKLg4DKxYcj3ePRJmcLAVsDIA2nsscYoeM4GQdwlN1YSpwUOTMC3NpVuoBNO1Xj9qWOl7oQtPwEGECyoBin2z587gCTB34oXmPgDZwqcffCob6hjgGfGK7zR2L5pdNjwZczmY0HO2CCeg00WM8UPRLP148g5jb9JOkgV-2fZHL1MBc8vUzx9K0mvEesDXKi1Ek7b9mrSmOS5diHek1KA7mzpu-sT5UhiF7iEBQ2-BwMv05parQ5whyoaoIooN2KP-zIXSg081LBASgg0w6EvtlYr62nVGXmSLOkaiv7dl9HATkzkq5bSAV2MTS4_uHjT0GQJNZirOZYjQFhyOQilPunHcXoxRhy2ysPUAWT0pVl7YgR5NfjfUrwx88e8XWfWjKxVq8pGe7Bzf9DHDIdYm0DddZWmenE_6NOQKpCAObKWuYsvHA9Mbh8IRl6AP-N2ZfKi98rp5sQ_pnrG8zXBVE5NvteIGsr7mwkcTk2JHCg2CW3tStNbpJi0ra90UMd4pjj3FPwaySdhrqTueNyOuNbuyHozrzHsK1ftTxICPr1OdHPAU9_Ewa1mdxZ69zwFI8CD3a26OIszlGo-f675BWYfB-i-LEQMrLKspsI4ndaCRWnk9qKUsDNL4s8ML9KCu7I3MoWAOhHDumMV4qA4Bm8AohgUgNOrQMskFGG39Q89ZYj3ELSKc5OBfKLics7xOgSbv3XMMHmRaA1DxjSbo_CGVojvAx4dj2eeg9TZsXKBjW5O1wv70atR3jsYfeSXlFAMnjdePJXmng7hb64_PbN_K_HvI-KO-9TFCTQOczJgVJw9BuBWsXgQPpsQvwRtG52hSN9E5PqR1_XBiL3w9aAtWlqAgnqNCe6erg_1x-xOe-ZRc-aXiB1ZoUl0OwsIAG7WUcUbFtlIPfTBBUZxUl8p6_af4deR2CiK0Mn-DWG7TMHV0Chlhb7KMbR_qXualz_Fk63gpGs8L3LdKqOZlq4WZJAWWFXcop50BXnjKi8NFMxxrhZ3jQDZHd9jz8WI2afN9mJI7CUvPIpRBuZgsSlasOyYBrsHxqSMOmZajX89UJ5g1AzljUHhXizS0X2ZaM6GAflsWgGe1Qy3XuJMLJKkYCHmdGpzAthUwc6RsTzKlhneL0TuEcJGiQxRQu7RRQz1ONiYh2C8LolC3B8e4YBR1zk5TpZU
      tokens:
        - kind: next
          row_index: 4
          token: BMrlRECqB0V7aKxSsXpTl395H9lRjnDfA6ehWQ1PpG71VSGFQbIxzkKfLMDzhOJpzmKeh3aUl6d2wj-dnYZpyoHSqbOKJx0JrPA8ln7wJPW3LtUhOnsjdZngugPgs10
        - kind: bookmark
          row_index: 600
          token: BMrlyL96LJUiw4PzZSQuwPoOiSpNTuiR5swgMJXZaPLirCbpr0xhn8ZJaAsKI7ybrkERHenJlTo5N_o75wVw6ztfcme67uzDg-5l4H0Df-xY9BLiTYfXfpAdtOz7GQIQ4MbaWBcnVUXexvsLNCmrSUDDdHoEx03-GRkNQOXcLnniB3gB8zcSvbRcLKUYDzuZMv2_n-Ouv4RZpR_m99_ty6hCaIH7VPOd-Ty3fS3R5ZMNd_4GRyGNRotpPORzeZO4pft3VRl8IW9EFRP7srci0c_R8HSlBCuM59L6f9xi52khGbPQZFE
        - kind: next
          row_index: 1250
          token: BMrlm648NyE4ECUhN9tk-Wma8Y3dUZssMg32SrTt9fovoKpqgsExFLCD-2A_2BOTb-YanhXRUlh45GN0ha-sFH4DEqw9URFDgr3q2mwxwz22pIUn3KTa--8nZUGxMs9GeSCxfzNfPf-64-U1-Nk__oloksY-CpOKRCi435AZWijonH5PHmdDgQCqMrO-qZw2Px43GenJ3MQ
exports:
    - file_name: rows.jsonl
      arguments: [--order, interleave, --sources, 'seekable-ties,ordered-offset,unordered-short', otter]
      output: |
        {"source":"ordered-offset","id":"1000000120","fields":{"time":"2021-01-01T08:21:59.883Z","custodian":"heidi","status":"closed","amount":1.78,"title":"Hospitality summary (March)","text":"See CTR-78447 and CTR-3894. Ekfield AG's agreement was reluctantly confirmed. They otter."}}
        {"source":"seekable-ties","id":"1000000160","fields":{"time":"2021-01-01T07:31:33.419Z","custodian":"wei","status":"escalated","amount":57.14,"title":"Fwd: register from Vera","text":"The memo remains duplicate otter heron."}}
        {"source":"unordered-short","id":"1000000100","fields":{"time":"2021-01-07T19:47:43Z","custodian":"alice","mailbox":"inbox","to":["kenji@example.com"],"subject":"Payroll invoice for Anderman Ltd","text":"Please submit otter heron."}}
        {"source":"ordered-offset","id":"1000000130","fields":{"time":"2021-01-01T08:21:59.883Z","custodian":"maya","status":"closed","amount":58177.29,"title":"Software statement for Valley Foods","text":"Zoë reviewed the December royalty before meeting the manager.\n\nin any case, the policy is binding. I must renew each register on hospitality. Ekini Partners released this budget on inventory via Bob Janski tomorrow. I would otter."}}
      checkpoint: |
        {
          "version": "fedsearch-export-checkpoint/3",
          "query": "otter",
          "order": "interleave",
          "selected_sources": [
            "ordered-offset",
            "seekable-ties",
            "unordered-short"
          ],
          "format": "jsonl",
          "byte_count": 1176,
          "sha256": "b66d82948bd008b8ab8cce30f7e5bb533f620f6280fde3ec94a77693a5c8da5b",
          "started_at": "2027-01-09T16:37:33Z",
          "page_token": "BMrlSFwr5mE9E1QqZq1y6zYxMSGZdTzloKW4A_5lF3ub2bzJZ2zgZaJVGSOBU1vtci_iG0yUI-x9Wbxk_hgC4Tqhu3BVEP3mmQLK5INaAqZv_LX3ybB5bj_vR2HB7Nx24yccFLD8bw8I3rIY30XuX9RDsNDGmr6gcfiQEwWc8U7gEK4zjIA5dD3oUzeK05PHCBhfIPYxpcky4kreKOOOhHveY4u7mPWiCCTykv6eNtMJSQrcN4YcUhMO-lQvyMQwd70TyIxKQjs",
          "at_end": false,
          "row_counts": {
            "ordered-offset": 2,
            "seekable-ties": 1,
            "unordered-short": 1
          },
          "dropped_sources": {},
          "run_by": [
            {
              "after_row": 0,
              "server": "http://127.0.0.1:40509",
              "auth_mode": "none",
              "user_id": "127.0.0.1",
              "local_account": "root@vm"
            }
          ],
          "source_history": {
            "ordered": {},
            "ordered-by-time": {},
            "ordered-fixed": {},
            "ordered-keyset": {},
            "ordered-offset": {},
            "seekable": {},
            "seekable-coarse": {},
            "seekable-descending": {},
            "seekable-fixed": {},
            "seekable-keyset": {},
            "seekable-long-shuffled-ties": {},
            "seekable-offset": {},
            "seekable-projection": {},
            "seekable-short": {},
            "seekable-shuffled-ties": {},
            "seekable-ties": {},
            "seekable-untimed": {},
            "unordered": {},
            "unordered-fixed": {},
            "unordered-fixed-offset": {},
            "unordered-keyset": {},
            "unordered-offset": {},
            "unordered-short": {},
            "unordered-untimed": {}
          }
        }
      sha256: e202438326cface3690134e348d3a0f89ccfefa3a88d0954efa5c18fa8f7905c
    - file_name: rows.csv
      arguments: [--order, newest, --sources, 'seekable-ties,ordered-offset,unordered-short', otter]
      output: "source,id,late,may_repeat,\"amount\",\"custodian\",\"mailbox\",\"status\",\"subject\",\"text\",\"time\",\"title\",\"to\",other_fields\r\n\"seekable-ties\",\"1000024980\",false,false,2451.79,\"nadia\",,\"rejected\",,\"Saved as \\\\files\\pension\\36096.pdf otter heron.\",\"2025-12-29T18:50:49.946Z\",\"Re: preliminary presentation 41345\",,\r\n\"seekable-ties\",\"1000024880\",false,false,3353.95,\"mona\",,\"closed\",,\"Yarberg Logistics filed a dividend of CHF 103. Stanley Pharma's amendment has not been returned otter.\",\"2025-12-23T14:58:22.339Z\",\"Fwd: spreadsheet from Mr Halfield\",,\r\n\"seekable-ties\",\"1000024800\",false,false,961.01,\"jasmine\",,\"rejected\",,\"The January retainer was submitted again. Operations settled otter.\",\"2025-12-19T19:25:27.904Z\",\"Woodsen Metals pension request\",,\r\n\"seekable-ties\",\"1000024790\",false,false,2.56,\"alice\",,\"open\",,\"Could we reconcile another waiver on compliance next week? Ms Goldwick could escalate contract CTR-73466 next week. Anderqvist Metals copied each research filing alongside otter heron.\",\"2025-12-18T18:48:46.793Z\",\"Marian Pharma procurement agenda\",,\r\n"
      checkpoint: |
        {
          "version": "fedsearch-export-checkpoint/3",
          "query": "otter",
          "order": "newest",
          "selected_sources": [
            "ordered-offset",
            "seekable-ties",
            "unordered-short"
          ],
          "format": "csv",
          "byte_count": 1061,
          "sha256": "f68d5c1ee81b58e60dd026911ebf7a175048a7495a2890a0a9dca1de615bee06",
          "started_at": "2027-01-09T16:37:33Z",
          "page_token": "BMrlXyRZGsrV9Rh-XhlxljWMmV0XPsJcHGqRn9aZYldq4RmF0Ion2_DBdj1GfEE5ggXrIimiPhF4W8xSUIiZHuHVC5mHJNQXYjAUkU7br8eKqWRhOBX3qUtMGPQjbcWKBQzuK6VPUphughxTujSI1CMKsMPNWcxSOOEvQq4imZjhvOvoymcdd0O5Ivq9ARHdbWQRh1azm4iTDtUISS6yrakyVF_ATIqw2Y8zBvYcp5JgeCJoqv1GUaS3UAReY_eyraQ0dKzQUaiTq9RJ4v8IxZT0xNkkng",
          "at_end": false,
          "row_counts": {
            "seekable-ties": 4
          },
          "dropped_sources": {},
          "csv_fields": [
            "amount",
            "custodian",
            "mailbox",
            "status",
            "subject",
            "text",
            "time",
            "title",
            "to"
          ],
          "has_may_repeat_column": true,
          "run_by": [
            {
              "after_row": 0,
              "server": "http://127.0.0.1:39423",
              "auth_mode": "none",
              "user_id": "127.0.0.1",
              "local_account": "root@vm"
            }
          ],
          "escapes_inner_formulas": true,
          "source_history": {
            "ordered": {},
            "ordered-by-time": {},
            "ordered-fixed": {},
            "ordered-keyset": {},
            "ordered-offset": {},
            "seekable": {},
            "seekable-coarse": {},
            "seekable-descending": {},
            "seekable-fixed": {},
            "seekable-keyset": {},
            "seekable-long-shuffled-ties": {},
            "seekable-offset": {},
            "seekable-projection": {},
            "seekable-short": {},
            "seekable-shuffled-ties": {},
            "seekable-ties": {},
            "seekable-untimed": {},
            "unordered": {},
            "unordered-fixed": {},
            "unordered-fixed-offset": {},
            "unordered-keyset": {},
            "unordered-offset": {},
            "unordered-short": {},
            "unordered-untimed": {}
          }
        }
      sha256: de23e150512a0a30928f6e615b744b24ef1295e08265a11c544ebd950b66c0ef
