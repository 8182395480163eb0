"""The selection and the review of each generation's plan."""
