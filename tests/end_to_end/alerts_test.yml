# Stories for `promtool test rules`. Each checks which alerts fire.
rule_files: [../../packaging/server-alerts.yml, ../../packaging/terminal-alerts.yml]
evaluation_interval: 1m
tests:
  - name: A market that grows is announced while it still fits, and again once it does not
    interval: 1m
    input_series:
      - {series: kestrel_server_air_market_bytes, values: 50000000+10000x1200}
      - {series: kestrel_server_air_headroom_bytes, values: 10000000-10000x1200}
    promql_expr_test:
      - {expr: 'ALERTS{alertname=~"Market.*"}', eval_time: 2h, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertname=~"Market.*", alertstate="firing"})
        eval_time: 7h
        exp_samples: [{labels: '{alertname="MarketNearlyOutgrowsCache"}', value: 1}]
      - expr: count by (alertname) (ALERTS{alertname=~"Market.*", alertstate="firing"})
        eval_time: 18h
        exp_samples: [{labels: '{alertname="MarketOutgrewCache"}', value: 1}]
  - name: A steady market is announced only once little is left
    interval: 1m
    input_series:
      - {series: kestrel_server_air_market_bytes, values: 50000000x600}
      - {series: kestrel_server_air_headroom_bytes, values: 5000000x500 500000x100}
    promql_expr_test:
      - {expr: 'ALERTS{alertname=~"Market.*"}', eval_time: 8h, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertname=~"Market.*", alertstate="firing"})
        eval_time: 9h
        exp_samples: [{labels: '{alertname="MarketNearlyOutgrowsCache"}', value: 1}]
  - name: A market that never fitted raises nothing
    interval: 1m
    input_series:
      - {series: kestrel_server_air_market_bytes, values: 190000000+1000x600}
      - {series: kestrel_server_air_headroom_bytes, values: -130000000-1000x600}
    promql_expr_test:
      - {expr: 'ALERTS{alertname=~"Market.*"}', eval_time: 9h, exp_samples: []}
  - name: A terminal that hears nothing is stale, and its link is not blamed
    interval: 1m
    input_series:
      - {series: kestrel_terminal_live, values: 1x5 0x20}
      - {series: kestrel_terminal_age_seconds, values: 0x5 60+60x20}
      - {series: kestrel_terminal_pages_lost_per_million, values: 0x5 90000x20}
    promql_expr_test:
      - {expr: 'ALERTS{alertname=~"Terminal.*"}', eval_time: 4m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertname=~"Terminal.*", alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="TerminalStale"}', value: 1}]
