functions:
  - name: is_large
    config: {volatility: deterministic}
    arguments: [{name: amount, data_type: numeric}]
    returns: {data_type: boolean}
