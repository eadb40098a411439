# Prometheus rules for reference terminals, scraped under the job name "kestrel-terminal".
# Start each with `kestrel terminal --metrics-listen HOST:PORT`.
groups:
  - name: kestrel-terminal
    rules:
      - alert: TerminalDown
        expr: up{job="kestrel-terminal"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer, so nothing shows what terminals there receive."
      - alert: TerminalStale
        expr: kestrel_terminal_live == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: >-
            {{ $labels.instance }} cannot answer. If FeedOffAir fires too, look at the servers and not at the
            link. Otherwise the cause is a label of the terminal's state.
      - alert: TerminalAnswersOld
        expr: kestrel_terminal_age_seconds > 2 and kestrel_terminal_live == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The newest version at {{ $labels.instance }} is {{ $value }} s old."
      - alert: TerminalLosingPages
        expr: kestrel_terminal_pages_lost_per_million > 50000 and kestrel_terminal_live == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The link to {{ $labels.instance }} loses over 5% of the pages, so first reads are slow."
      - alert: TerminalGapsNotRepaired
        expr: increase(kestrel_terminal_gaps_abandoned_total[30m]) > 2
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps missing more than repair can rebuild."
      - alert: TerminalDroppingPackets
        expr: rate(kestrel_terminal_local_drops_total[5m]) > 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} drops packets itself. Check its processor and its socket's buffer."
      - alert: TerminalHearsBadSignatures
        expr: rate(kestrel_terminal_blocks_bad_signature_total[2m]) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} hears air under a wrong or retired key."
      - alert: TerminalClockSkew
        expr: abs(kestrel_terminal_clock_skew_seconds) > 2
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The wall clock of {{ $labels.instance }} is {{ $value }} s from the feed's."
