"""Torch's modules and tensors, as trainers have them. Imported only if torch already is."""
