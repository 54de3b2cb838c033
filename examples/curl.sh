#!/usr/bin/env bash
# Defines a view, sends payments, corrects one, and reads the revision as server-sent events.
set -euo pipefail
node=${1:-http://127.0.0.1:6432}

sql() { curl -sS --fail-with-body "$node/v1/sql" -H 'Content-Type: application/sql' --data-binary "$1"; }

# With a key, a retry counts once. curl retries on 429, 503 and 504, and obeys Retry-After.
send() {
  curl -sS --retry 5 "$node/v1/tables/payments/rows" \
    -H "Content-Type: $1" -H "Idempotency-Key: curl-$$:$2" --data-binary @-
}

sql 'CREATE OR REPLACE MATERIALIZED VIEW card_totals AS SELECT card, sum(amount) AS total FROM payments GROUP BY 1'

send application/x-ndjson 1 <<'ROWS'
{"id": 900001, "card": 900, "amount": 19.99, "at": "2027-01-04T10:00:05Z"}
{"id": 900002, "card": 900, "amount": "a lot", "at": "2027-01-04T10:00:06Z"}
ROWS

answer=$(sql 'SELECT * FROM card_totals WHERE card = 900')
echo "$answer"
version=${answer##*'"version":'}

send text/csv 2 <<'ROWS'
id,card,amount,at
900001,900,9.99,2027-01-04T10:00:05Z
ROWS

# All that changed after the version that was read. The stream has no end, so stop at the revision.
grep -m 1 '"card":900,' < <(curl -sN "$node/v1/subscribe/card_totals" -H "Last-Event-ID: ${version%%[!0-9]*}")
