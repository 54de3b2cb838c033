SELECT amount > 1000
