"""The etcd and embedded metadata stores."""
