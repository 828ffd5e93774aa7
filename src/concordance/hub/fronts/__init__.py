"""Child processes that speak HTTP for a busy hub, which still decides every request itself."""
