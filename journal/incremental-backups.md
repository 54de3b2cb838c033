# Incremental backups
