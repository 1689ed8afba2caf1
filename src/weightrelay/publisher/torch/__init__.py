"""This package reads torch's modules and tensors. It is imported only if torch already is."""
