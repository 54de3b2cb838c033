version: 2
sources:
  - name: raw
    schema: public
    tables: [{name: pay}, {name: cards}, {name: merchants}, {name: chargebacks}, {name: account_events}]
models:
  - name: card_features
    description: Ten features of a card, for the authorization service.
    columns:
      - {name: card, data_tests: [unique, not_null]}
  - name: alerts
    description: One row for each rule and subject. It's what the pager follows.
    config:
      persist_docs: {relation: true, columns: true}
      post_hook: CREATE SINK IF NOT EXISTS keep_alerts FROM {{ this }} INTO {{ this.schema }}.alert_history
    columns:
      - {name: rule, description: The rule's name., data_tests: [not_null]}
      - {name: subject, data_tests: [not_null]}
unit_tests:
  - name: only_large_payments_alert
    model: large_payment
    given: [{input: "ref('approved')", rows: [{id: 1, amount: 2000}, {id: 2, amount: 5}]}]
    expect: {rows: [{id: 1}]}
