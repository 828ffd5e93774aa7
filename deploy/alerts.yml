# Example Prometheus alerts. `concordance status` gives the details behind each.
groups:
  - name: concordance
    rules:
      - alert: ConcordanceCoverageLow
        expr: concordance_alert{kind="coverage_low"} == 1
        labels: {severity: page}
        annotations:
          summary: Sets miss too often, on spot checks or on confirmed diagnoses.

      - alert: ConcordanceQuestionsUnusual
        expr: concordance_alert{kind="questions_unusual"} == 1
        labels: {severity: page}
        annotations:
          summary: Many live questions are worded unlike the labelled ones, so sets may miss too often.

      - alert: ConcordanceNotProven
        expr: concordance_alert{kind="not_proven"} == 1
        labels: {severity: page}
        annotations:
          summary: No cases prove the coverage, so callers get refusals or leads. Silence this during a pilot.

      - alert: ConcordanceRefusing
        expr: sum by (code) (rate(concordance_refusals_total{code=~"too_many_missing|epoch_not_ready|overloaded|not_saved|internal_error"}[2m])) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: Questions are being refused with {{ $labels.code }}.

      - alert: ConcordanceNotAnswering
        expr: concordance_answering == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} would refuse every question."

      - alert: ConcordanceBudgetSpent
        expr: concordance_alert{kind="budget_spent"} == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: Missing nodes use the whole budget, so one more will mean refusals.

      - alert: ConcordanceHubDown
        expr: up{job="concordance"} == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is down. If another hub restarts now, no epoch can be saved."

      - alert: ConcordanceHubNotVoting
        expr: concordance_voting == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has not heard from every other hub since it started."

      - alert: ConcordanceEpochsDiffer
        expr: max(concordance_epoch) != min(concordance_epoch)
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: A hub has not caught up with the newest epoch.

      - alert: ConcordanceNodeMissing
        expr: max by (node) (concordance_node_missing) == 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} is missing, and uses budget."

      - alert: ConcordanceNodeMuted
        expr: max by (node) (concordance_node_muted) == 1
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} is muted. That is no proof of guilt, but tell the hospital."

      - alert: ConcordanceCertificateExpiring
        expr: min by (name) (concordance_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: The certificate of {{ $labels.name }} expires within 30 days. Renew it.

      - alert: ConcordanceSnapshotOld
        expr: time() - max by (node) (concordance_node_snapshot_timestamp_seconds) > 180 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.node }} answers from notes that were indexed over 180 days ago."

      - alert: ConcordanceSlowAnswers
        expr: histogram_quantile(0.99, sum by (le) (rate(concordance_answer_seconds_bucket[5m]))) > 0.25
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: The slowest 1% of answers take over 250 ms. Look for a late node.

      - alert: ConcordanceNeedsAttention
        expr: concordance_alert{kind!~"coverage_low|not_proven|budget_spent|certificate_expiring"} == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} raises {{ $labels.kind }}."
