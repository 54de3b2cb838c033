SELECT id, card, amount FROM {{ ref('approved') }} WHERE {{ function('is_large') }}(amount)
