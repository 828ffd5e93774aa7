"""The record of answers, and computing one again."""
